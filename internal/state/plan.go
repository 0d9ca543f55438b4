package state

import (
	"errors"

	"github.com/swapline/swapline/internal/state/schema"
	"github.com/swapline/swapline/internal/storage/backend"
)

// A step takes a job as far as a position, which the leader expects to be so much work.
type step struct {
	job   uint64
	work  int64
	until position
}

func (s step) encode() Command {
	cmd := envelope{kind: kindStep, credential: Server}.seal(32 + len(s.until.key))
	return s.until.append(schema.AppendInt(schema.AppendInt(cmd, int64(s.job)), s.work))
}

func decodeStep(body []byte) (step, error) {
	d := schema.Decoder{Rest: body}
	s := step{d.Uint(), d.Int(), takePosition(&d)}
	if d.Bad {
		return step{}, schema.ErrMalformed
	}
	return s, nil
}

// IsStep reports whether the command came from a [Plan].
func (c Command) IsStep() bool { return c.kind() == kindStep }

// A Plan cuts a job into steps, by going through it without writing. The zero value starts where the job stands.
//
// A step that is repeated, lost or late does no harm. But the job can then outlast its plan, and needs a new one.
type Plan struct{ ahead *job }

// Next returns a step of about so much work, to follow the last that it returned, whether or
// not r has that one. It returns nil if r has no job, or all of its steps have been returned.
func (p *Plan) Next(r backend.Reader, work int64) (Command, error) {
	applied, err := loadJob(r)
	if applied == nil {
		return nil, err
	}
	if p.ahead == nil || p.ahead.id != applied.id || p.ahead.at.before(applied.at) {
		p.ahead = applied
	}
	j := p.ahead
	if !j.at.before(endOfJob) {
		return nil, nil
	}
	j.until, j.most = endOfJob, max(work, 1)
	rules, err := schema.RulesOf(r)
	if err != nil {
		return nil, err
	}
	u := update{query: newGuess(r, 0), effects: new(Effects), rules: rules}
	switch err := u.resume(j, new(Result)); {
	case err == nil, isRefusal(err):
		j.at = endOfJob
	case !errors.Is(err, errPaused):
		p.ahead = nil
		return nil, err
	}
	return step{j.id, j.most, j.at}.encode(), nil
}
