package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	defaultConfigPath     = "/etc/ringlet/ringlet.toml"
	maxConfigBytes        = 256 << 10
	configFlag            = "config"
	runtimeDirectoryFlag  = "runtime-dir"
	dataDirectoryFlag     = "data-dir"
	locationDirectoryFlag = "location-dir"
	keyFileFlag           = "key-file"
)

// valueHints extends the parse error of a setting, by the type of its flag.
var valueHints = map[string]string{"bool": "; write true or false", "duration": `; write a duration such as "30s"`}

// durationWithDays is a pflag.Value that also accepts a whole number of days, such as "30d".
type durationWithDays time.Duration

func (d *durationWithDays) Set(text string) error {
	if number, hasUnit := strings.CutSuffix(text, "d"); hasUnit {
		if dayCount, err := strconv.ParseUint(number, 10, 32); err == nil {
			text = fmt.Sprintf("%dh", 24*dayCount)
		}
	}
	parsed, err := time.ParseDuration(text)
	*d = durationWithDays(parsed)
	return err
}

func (d *durationWithDays) String() string { return time.Duration(*d).String() }

func (*durationWithDays) Type() string { return "duration" }

// applySettings gives each setting that the command line omits its value from the
// environment, or else from the config file. The settings are the daemon's flags.
// Other commands take only the paths, so no file can supply a confirmation.
func applySettings(command, daemonCommand *cobra.Command) error {
	isSetting := func(name string) bool {
		return name == runtimeDirectoryFlag || (name != "help" && daemonCommand.LocalFlags().Lookup(name) != nil)
	}
	path, fileValues, err := readConfigFile(command.Flag(configFlag), command == daemonCommand)
	if err != nil {
		return err
	}
	var problems []error
	// A misspelled key must not lock the operator out of a running daemon.
	for _, name := range slices.Sorted(maps.Keys(fileValues)) {
		if command == daemonCommand && !isSetting(name) {
			problems = append(problems, fmt.Errorf("%s: unknown key %q; the keys are the flags in `ringlet daemon --help`", path, name))
		}
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		isPath := slices.Contains([]string{runtimeDirectoryFlag, dataDirectoryFlag, locationDirectoryFlag, keyFileFlag}, flag.Name)
		isDaemonSetting := command == daemonCommand && isSetting(flag.Name)
		if !flag.Changed && (isPath || isDaemonSetting) {
			problems = append(problems, applySetting(flag, path, fileValues[flag.Name]))
		}
	})
	return errors.Join(problems...)
}

func applySetting(flag *pflag.Flag, path string, fileValue any) error {
	source, value := fmt.Sprintf("%s: key %q", path, flag.Name), fileValue
	if variable, text := readEnvironmentVariable(flag.Name); text != "" {
		source, value = variable, text
	}
	elements, isList := value.([]any)
	if _, acceptsList := flag.Value.(pflag.SliceValue); isList && !acceptsList {
		return fmt.Errorf("%s takes one value, not a list", source)
	}
	if !isList && value != nil {
		elements = []any{value}
	}
	for _, element := range elements {
		switch element.(type) {
		case string, int64, bool:
		default:
			return fmt.Errorf("%s: write the value as a quoted string", source)
		}
		if err := flag.Value.Set(strings.TrimSpace(fmt.Sprint(element))); err != nil {
			return fmt.Errorf("%s: %w%s", source, err, valueHints[flag.Value.Type()])
		}
	}
	return nil
}

func readEnvironmentVariable(flagName string) (variable, value string) {
	variable = "RINGLET_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
	return variable, strings.TrimSpace(os.Getenv(variable))
}

// readConfigFile returns the values of the config file by flag name. The default
// file may be missing and, for a command other than the daemon, unreadable.
func readConfigFile(flag *pflag.Flag, isDaemon bool) (path string, values map[string]any, err error) {
	path, isExplicit := flag.Value.String(), flag.Changed
	if _, text := readEnvironmentVariable(flag.Name); text != "" && !isExplicit {
		path, isExplicit = text, true
	}
	contents, err := readLimitedFile(path)
	isUnprivilegedClient := errors.Is(err, fs.ErrPermission) && !isDaemon
	if !isExplicit && (errors.Is(err, fs.ErrNotExist) || isUnprivilegedClient) {
		return path, nil, nil
	}
	if err == nil {
		values, err = parseConfig(contents)
	}
	if err != nil {
		return path, nil, fmt.Errorf("config file %s: %w", path, err)
	}
	return path, values, nil
}

func readLimitedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, maxConfigBytes+1))
	if len(contents) > maxConfigBytes {
		return nil, fmt.Errorf("it is larger than the limit of %d bytes", maxConfigBytes)
	}
	return contents, err
}

// parseConfig accepts keys in any letter case, and with "_" for "-".
func parseConfig(contents []byte) (map[string]any, error) {
	var document map[string]any
	if err := toml.Unmarshal(bytes.TrimPrefix(contents, []byte("\ufeff")), &document); err != nil {
		if located, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, _ := located.Position()
			return nil, fmt.Errorf("line %d: %w; expected UTF-8 lines of the form key = \"value\", with straight quotes and plain spaces", line, err)
		}
		return nil, err
	}
	values := make(map[string]any, len(document))
	for key, value := range document {
		name := strings.ToLower(strings.ReplaceAll(key, "_", "-"))
		if values[name] != nil {
			return nil, fmt.Errorf("key %q appears twice", name)
		}
		values[name] = value
	}
	return values, nil
}
