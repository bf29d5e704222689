// Package config sets a command's flags from the environment and from a TOML
// file. A setting has one name: the flag --peer-listen is ASSAY_PEER_LISTEN in
// the environment and peer-listen in the file. A flag outranks the
// environment, which outranks the file.
package config

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"

	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/textfile"
)

// Flag is the name of the flag that gives the file.
const Flag = "config"

// Variable returns the environment variable for a flag.
func Variable(flag string) string {
	return "ASSAY_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// typed marks the flags that were set before Apply.
const typed = "typed"

// IsTyped reports whether Apply found a flag on the command line. The environment and the file may be meant for another command.
func IsTyped(f *pflag.Flag) bool {
	_, marked := f.Annotations[typed]
	return marked
}

// Apply sets each flag that the command line has left alone. The file may also
// hold the settings of the related flag sets; any other is an error. Relative
// paths in it start from its own folder.
func Apply(flags *pflag.FlagSet, related ...*pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) { err = errors.Join(err, flags.SetAnnotation(f.Name, typed, nil)) })
	flags.VisitAll(func(f *pflag.Flag) {
		if value := os.Getenv(Variable(f.Name)); value != "" && !f.Changed && err == nil {
			if err = flags.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", Variable(f.Name), err)
			}
		}
	})
	path := flags.Lookup(Flag).Value.String()
	if err != nil || path == "" {
		return err
	}
	if err := CheckPath(path); err != nil {
		return fmt.Errorf("--%s: %w", Flag, err)
	}
	text, err := textfile.Read(path)
	if err != nil {
		return fmt.Errorf("read the config file: %w", err)
	}
	if err := applyFile(flags, related, text, filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func applyFile(flags *pflag.FlagSet, related []*pflag.FlagSet, text []byte, dir string) error {
	var settings map[string]any
	if err := toml.Unmarshal(text, &settings); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntax.Position()
			return fmt.Errorf("line %d: %w", line, err)
		}
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		f := flags.Lookup(name)
		if name == Flag || f == nil && !slices.ContainsFunc(related, func(s *pflag.FlagSet) bool { return s.Lookup(name) != nil }) {
			return fmt.Errorf("there is no setting %q: settings are named like the flags", name)
		}
		if f == nil || f.Changed {
			continue
		}
		if err := set(flags, f, settings[name], dir); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func set(flags *pflag.FlagSet, f *pflag.Flag, value any, dir string) error {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			if err := set(flags, f, item, dir); err != nil {
				return err
			}
		}
		return nil
	case string:
		value, err := fromFolder(f, value, dir)
		if err != nil {
			return err
		}
		return flags.Set(f.Name, value)
	case int64, bool:
		return flags.Set(f.Name, fmt.Sprint(value))
	}
	return fmt.Errorf("%v is not a string, a whole number, true, false or a list of those", value)
}

// fromFolder makes a setting start from the file's folder, if it is a relative path or a command that begins with one.
func fromFolder(f *pflag.Flag, value, dir string) (string, error) {
	switch kind, _ := pflag.UnquoteUsage(f); {
	case value == "" || filepath.IsAbs(value):
	case isPath(kind, value):
		return filepath.Join(dir, value), CheckPath(value)
	case kind == "program":
		if words := Words(value); len(words) > 0 && filepath.Base(words[0]) != words[0] && !filepath.IsAbs(words[0]) {
			whole, err := filepath.Abs(dir)
			return strings.ReplaceAll(whole, " ", keptSpace) + "/" + strings.TrimSpace(value), err
		}
	}
	return value, nil
}

const keptSpace = `\ `

// Path returns a path that a config file sets, or "" if it sets none.
func Path(file, name string) (string, error) {
	text, err := textfile.Read(file)
	if err != nil {
		return "", err
	}
	var settings map[string]any
	if err := toml.Unmarshal(text, &settings); err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	path, _ := settings[name].(string)
	if path == "" || filepath.IsAbs(path) {
		return path, nil
	}
	return filepath.Join(filepath.Dir(file), path), nil
}

// Words splits a command at its spaces, but for those that follow a backslash.
func Words(command string) []string {
	const standIn = "\x00"
	words := strings.Fields(strings.ReplaceAll(command, keptSpace, standIn))
	for i, word := range words {
		words[i] = strings.ReplaceAll(word, standIn, " ")
	}
	return words
}

// JoinWords is the reverse of [Words].
func JoinWords(words []string) string {
	kept := make([]string, len(words))
	for i, word := range words {
		kept[i] = strings.ReplaceAll(word, " ", keptSpace)
	}
	return strings.Join(kept, " ")
}

// Create writes a config file, unless there is one. It leaves out empty values,
// and makes paths relative where the file's folder or its parent holds them.
func Create(file string, paths, values map[string]string) error {
	dir, err := filepath.Abs(filepath.Dir(file))
	if err != nil {
		return err
	}
	settings := map[string]string{}
	for name, path := range paths {
		if settings[name], err = filepath.Abs(path); err != nil {
			return err
		}
		if near, err := filepath.Rel(dir, settings[name]); err == nil && filepath.IsLocal(filepath.Join("self", near)) {
			settings[name] = near
		}
	}
	maps.Copy(settings, values)
	maps.DeleteFunc(settings, func(_, value string) bool { return value == "" })
	text, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	if err := keys.WriteNew(file, text); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
