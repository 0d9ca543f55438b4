package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// sections maps the two nested parts of etcd's file to the flag that each of their keys stands for.
var sections = map[string]func(key string) string{
	"client-transport-security": func(key string) string {
		if key == "allowed-hostname" {
			return "client-cert-allowed-hostname"
		}
		return key
	},
	"peer-transport-security": func(key string) string {
		if strings.HasPrefix(key, "allowed-") {
			return "peer-cert-" + key
		}
		return "peer-" + key
	},
}

// settingsFile gathers the entries of one YAML file.
type settingsFile struct {
	path    string
	entries []entry
	lines   map[string]int // where each setting was given a value
}

// readFile lists the settings in a YAML file, blank ones included.
func readFile(path string) ([]entry, error) {
	input, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--config-file: %w", err)
	}
	file := settingsFile{path: path, lines: map[string]int{}}
	for decoder := yaml.NewDecoder(bytes.NewReader(input)); ; {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w%s", path, err, pasteHint(input))
		}
		if err := file.addMapping(document.Content[0], func(key string) string { return key }); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(file.entries, func(e entry) bool { return !e.blank() }) {
		// With the defaults, a voter would start over as an empty store of its own.
		return nil, fmt.Errorf("%s holds no settings: restore the file, or leave out --config-file", path)
	}
	return file.entries, nil
}

// pasteHint names a cause of syntax errors that nobody can see, and that the parser puts on another line.
func pasteHint(input []byte) string {
	before, _, found := bytes.Cut(input, []byte("\u00a0"))
	if !found {
		return ""
	}
	return fmt.Sprintf("; line %d has a no-break space: replace it with an ordinary one", 1+bytes.Count(before, []byte("\n")))
}

func (f *settingsFile) addMapping(mapping *yaml.Node, flagFor func(key string) string) error {
	if mapping.ShortTag() == "!!null" {
		return nil
	}
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf("%s:%d: expected lines of the form `setting: value`", f.path, mapping.Line)
	}
	for i := 0; i < len(mapping.Content); i += 2 {
		key, value := mapping.Content[i], resolve(mapping.Content[i+1])
		var err error
		if section := sections[key.Value]; section != nil {
			err = f.addMapping(value, section)
		} else {
			err = f.add(currentName(flagFor(key.Value)), key.Line, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *settingsFile) add(name string, line int, value *yaml.Node) error {
	origin := fmt.Sprintf("%s:%d", f.path, line)
	if name == "config-file" {
		return fmt.Errorf("%s: one file cannot name another: move its settings here", origin)
	}
	items := []*yaml.Node{value}
	if value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	var texts []string
	for _, item := range items {
		if item = resolve(item); item.Kind != yaml.ScalarNode {
			return fmt.Errorf("%s: %s takes a value or a list, not nested settings: check the indentation", origin, name)
		}
		if item.ShortTag() != "!!null" {
			texts = append(texts, strings.TrimSpace(item.Value))
		}
	}
	e := entry{name: name, value: strings.Join(texts, ","), origin: origin, nanoseconds: value.ShortTag() == "!!int"}
	if first, seen := f.lines[name]; seen && !e.blank() {
		return fmt.Errorf("%s: %s is already set on line %d: keep one of the two", origin, name, first)
	} else if !e.blank() {
		f.lines[name] = line
	}
	f.entries = append(f.entries, e)
	return nil
}

func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}
