package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

const variablePrefix, etcdPrefix = "SWAPLINE_", "ETCD_"

// entry is one setting from the environment or from the file.
type entry struct {
	name, value string
	origin      string // the variable, or the file and line
	nanoseconds bool   // a bare number, which is how etcd's file gives a duration
}

func (e entry) blank() bool { return e.value == "" }

// A Notice is a line for the log about a setting that is accepted, but not followed.
type Notice struct{ Setting, Reason string }

func flagsOf(command *kong.Node) map[string]*kong.Flag {
	flags := map[string]*kong.Flag{}
	for _, flag := range command.Flags {
		flags[flag.Name] = flag
	}
	return flags
}

// BeforeResolve is kong's hook. It offers the environment and the file to
// every flag that the command line left unset.
func (s *Settings) BeforeResolve(command *kong.Context) error {
	flags := flagsOf(command.Selected())
	entries, err := gather(command, flags)
	if err != nil {
		return err
	}
	command.Bind(mentionsIn(command, entries))
	winners := map[string]entry{}
	for _, e := range slices.DeleteFunc(entries, entry.blank) {
		winners[e.name] = e
	}
	values := map[*kong.Flag]any{}
	if ttl := tokenLifetime(winners["auth-token"].value); ttl != "" {
		values[flags["auth-token-ttl"]] = ttl
	}
	var mistakes []error
	for _, name := range slices.Sorted(maps.Keys(winners)) {
		e := winners[name]
		if strings.HasSuffix(e.value, "\r") {
			// It would become part of a name or a path, and the replica would start with an empty directory.
			err = errors.New("the value ends in a carriage return: save the file that sets it with Unix line ends")
		} else if foreign, _ := findEtcdOnly(name); foreign == nil {
			values[flags[name]], err = e.check(flags[name])
		} else if err = foreign.refusal(e); foreign.needed == nil {
			s.Notices = append(s.Notices, Notice{"--" + name, foreign.reason})
		}
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", e.origin, err))
		}
	}
	command.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		return values[flag], nil
	}))
	return errors.Join(mistakes...)
}

// gather lists the settings that kong does not read by itself. Of two with one name, the later wins.
// etcd's variables are weaker than the file, since etcd does not read them beside one.
func gather(command *kong.Context, flags map[string]*kong.Flag) ([]entry, error) {
	// Unknown variables are let by: Kubernetes, for one, adds its own with these prefixes.
	unknown := func(e entry) bool { return !isSetting(flags, e.name) }
	entries := slices.DeleteFunc(variables(etcdPrefix), unknown)
	path, _ := command.FlagValue(flags["config-file"]).(string)
	if path = cmp.Or(path, os.Getenv(variablePrefix+"CONFIG_FILE"), os.Getenv(etcdPrefix+"CONFIG_FILE")); path != "" {
		fromFile, err := readFile(path)
		if err != nil {
			return nil, err
		}
		entries = append(entries, fromFile...)
	}
	entries = append(entries, slices.DeleteFunc(variables(variablePrefix), unknown)...)
	foreign, _ := command.FlagValue(flags["etcd-only"]).([]string)
	for _, assignment := range foreign {
		name, value, _ := strings.Cut(assignment, "=")
		entries = append(entries, entry{name: name, value: value, origin: "the command line"})
	}
	return entries, nil
}

// isSetting reports whether Swapline or etcd has a setting of that name. Flags such as --check are commands.
func isSetting(flags map[string]*kong.Flag, name string) bool {
	foreign, _ := findEtcdOnly(name)
	return foreign != nil || name == "config-file" || flags[name] != nil && flags[name].Group != nil
}

// mentions holds the settings that a flag, a variable or the file names, even with no value.
type mentions map[string]bool

func mentionsIn(command *kong.Context, entries []entry) mentions {
	names := mentions{}
	for _, e := range entries {
		names[e.name] = true
	}
	for _, element := range command.Path {
		if element.Flag != nil {
			names[element.Flag.Name] = true
		}
	}
	return names
}

// check returns the entry's value as its flag would take it. Trying it here lets an error say where it came from.
func (e entry) check(flag *kong.Flag) (string, error) {
	if flag == nil {
		return "", fmt.Errorf("there is no setting %q: see `swapline serve --help` for their names", e.name)
	}
	if e.nanoseconds && flag.Target.Type() == reflect.TypeFor[time.Duration]() {
		e.value += "ns"
	}
	if flag.Enum != "" && !flag.EnumMap()[e.value] {
		return "", fmt.Errorf("--%s is %q: use one of %s", e.name, e.value, flag.Enum)
	}
	trial := *flag.Value
	return e.value, trial.Parse(kong.Scan().PushTyped(e.value, kong.FlagValueToken), reflect.New(flag.Target.Type()).Elem())
}

// variables lists the variables with this prefix.
func variables(prefix string) (entries []entry) {
	for _, assignment := range os.Environ() {
		variable, value, _ := strings.Cut(assignment, "=")
		if name, ok := strings.CutPrefix(variable, prefix); ok {
			entries = append(entries, entry{name: currentName(strings.ToLower(strings.ReplaceAll(name, "_", "-"))), value: value, origin: variable})
		}
	}
	return entries
}

// IgnoredVariables lists the SWAPLINE_* and ETCD_* variables that are neither a setting nor read by another command.
func IgnoredVariables(command *kong.Context) (names []string) {
	known := map[string]bool{}
	for _, node := range command.Model.Leaves(false) {
		for _, flag := range node.Flags {
			for _, variable := range flag.Envs {
				known[variable] = true
			}
		}
	}
	flags := flagsOf(command.Selected())
	for _, e := range slices.Concat(variables(variablePrefix), variables(etcdPrefix)) {
		if !e.blank() && !known[e.origin] && !isSetting(flags, e.name) {
			names = append(names, e.origin)
		}
	}
	return names
}

// Describe lists the settings that have a value, one flag to a line.
func Describe(flags []*kong.Flag) string {
	var text strings.Builder
	for _, flag := range flags {
		if flag.Group == nil || flag.Target.IsZero() {
			continue
		}
		value := reflect.Indirect(flag.Target).Interface()
		if list, ok := value.([]string); ok {
			value = strings.Join(list, ",")
		}
		fmt.Fprintf(&text, "--%s=%v\n", flag.Name, value)
	}
	return text.String()
}
