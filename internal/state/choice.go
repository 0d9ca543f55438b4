package state

// When replicas have met with different histories, only an operator can say which one goes on.
// That word is a log entry, so it reaches every replica of the chosen history and outlasts them all.

import (
	"slices"

	"github.com/swapline/swapline/internal/compat"
	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// ChoicesSince is the cluster version that brought [Choose].
const ChoicesSince = compat.Sixth

// A Choice is an operator's word that the history which has it goes on.
type Choice struct {
	// Index is that of its entry. ID is random, and names the history from there to the end of the epoch.
	Index, ID uint64
	// GivenUp names the histories and clusters that give way. A file has those of all its choices.
	GivenUp []epoch.Name
}

// Choose encodes the entry of a choice. It also does what [SkipRevisions] does,
// so that no revision of a history that was given up is used again.
func Choose(id uint64, givenUp []epoch.Name, skipTo int64) Command {
	body := schema.AppendInt(nil, skipTo)
	body = Choice{ID: id, GivenUp: givenUp}.append(body)
	return append(envelope{kind: kindChoose, credential: Server}.seal(len(body)), body...)
}

// Choice returns what the entry at index chooses, if it is one of [Choose].
func (c Command) Choice(index uint64) (_ Choice, ok bool) {
	if c.kind() != kindChoose {
		return Choice{}, false
	}
	e, err := c.openBody()
	if err != nil {
		return Choice{}, false
	}
	choice, _, err := decodeChoose(index, e.body)
	return choice, err == nil
}

// Then returns the record of a history that has c, and later next.
func (c Choice) Then(next Choice) Choice {
	all := slices.Clone(c.GivenUp)
	for _, name := range next.GivenUp {
		if !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return Choice{Index: next.Index, ID: next.ID, GivenUp: all}
}

// LastChoice returns the file's record, which is zero if no operator has had to choose.
func LastChoice(r backend.Reader) (Choice, error) {
	stored, err := r.Get(schema.MetaBucket, schema.ChoiceKey)
	if stored == nil {
		return Choice{}, err
	}
	d := schema.Decoder{Rest: stored}
	choice := decodeChoice(&d)
	if d.Bad {
		return Choice{}, schema.Damaged("malformed choice of a history")
	}
	return choice, nil
}

func (u *update) recordChoice(body []byte) error {
	choice, skipTo, err := decodeChoose(u.index, body)
	if err != nil {
		return err
	}
	earlier, err := LastChoice(u.r)
	if err != nil {
		return err
	}
	alarms, err := storedAlarms(u.r)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(alarms, isMirrorAlarm) { // until a migration's cut, the revisions are etcd's
		u.compactAhead(max(skipTo, u.revision+1))
	}
	u.batch.Put(schema.MetaBucket, schema.ChoiceKey, earlier.Then(choice).append(nil))
	return u.replaceRivals(choice)
}

func (c Choice) append(b []byte) []byte {
	fields := []uint64{c.Index, c.ID}
	for _, name := range c.GivenUp {
		fields = append(fields, name.Cluster, name.Term, name.ID)
	}
	for _, field := range fields {
		b = schema.AppendInt(b, int64(field))
	}
	return b
}

func decodeChoice(d *schema.Decoder) Choice {
	choice := Choice{Index: d.Uint(), ID: d.Uint()}
	for len(d.Rest) > 0 {
		choice.GivenUp = append(choice.GivenUp, epoch.Name{Cluster: d.Uint(), Term: d.Uint(), ID: d.Uint()})
	}
	return choice
}

func decodeChoose(index uint64, body []byte) (choice Choice, skipTo int64, _ error) {
	d := schema.Decoder{Rest: body}
	skipTo = d.Int()
	choice = decodeChoice(&d)
	choice.Index = index
	if d.Bad {
		return Choice{}, 0, schema.ErrMalformed
	}
	return choice, skipTo, nil
}
