package config

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
)

const variablePrefix = "SWAPLINE_"

// entry is one setting from the environment or from the file.
type entry struct {
	name, value string
	origin      string // the variable, or the file and line
	nanoseconds bool   // a bare number, which is how etcd's file gives a duration
}

func (e entry) blank() bool { return e.value == "" }

// BeforeResolve is kong's hook. It offers the environment and the file to
// every flag that the command line left unset.
func (*Settings) BeforeResolve(command *kong.Context) error {
	flags := map[string]*kong.Flag{}
	for _, flag := range command.Selected().Flags {
		flags[flag.Name] = flag
	}
	// Unknown variables are let by: Kubernetes, for one, adds its own with this prefix.
	entries := slices.DeleteFunc(variables(variablePrefix), func(e entry) bool { return flags[e.name] == nil && refuseEtcd(e.name) == nil })

	path, _ := command.FlagValue(flags["config-file"]).(string)
	if path == "" {
		path = os.Getenv(variablePrefix + "CONFIG_FILE")
	}
	if path != "" {
		fromFile, err := readFile(path)
		if err != nil {
			return err
		}
		entries = append(fromFile, entries...)
	}

	command.Bind(mentionsIn(command, entries))
	values := map[*kong.Flag]any{}
	var mistakes []error
	for _, e := range variables("ETCD_") {
		// Ignoring one of these could leave a replica without the protection that it asks for.
		if flags[e.name] != nil && !e.blank() {
			mistakes = append(mistakes, fmt.Errorf("%s is etcd's variable: rename it to %s, or unset it", e.origin, strings.Replace(e.origin, "ETCD_", variablePrefix, 1)))
		}
	}
	for _, e := range slices.DeleteFunc(entries, entry.blank) {
		value, err := e.check(flags[e.name])
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", e.origin, err))
		}
		values[flags[e.name]] = value
	}
	command.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		return values[flag], nil
	}))
	return errors.Join(mistakes...)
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
		if err := refuseEtcd(e.name); err != nil {
			return "", err
		}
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
			entries = append(entries, entry{name: strings.ToLower(strings.ReplaceAll(name, "_", "-")), value: value, origin: variable})
		}
	}
	return entries
}

// IgnoredVariables lists the SWAPLINE_* variables that are neither a setting nor read by another command.
func IgnoredVariables(command *kong.Context) (names []string) {
	known := map[string]bool{}
	for _, node := range command.Model.Leaves(false) {
		for _, flag := range node.Flags {
			for _, variable := range flag.Envs {
				known[variable] = true
			}
		}
	}
	for _, e := range variables(variablePrefix) {
		if !e.blank() && !known[e.origin] && !slices.ContainsFunc(command.Selected().Flags, func(flag *kong.Flag) bool { return flag.Name == e.name }) {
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
