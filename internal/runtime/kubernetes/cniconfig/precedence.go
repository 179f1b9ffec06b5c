package cniconfig

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// disabledSuffix hides a network configuration from the container runtime.
const disabledSuffix = ".ringlet-disabled"

var (
	// ringletPattern matches a file that calls one of PluginNames at any depth.
	ringletPattern = regexp.MustCompile(`"type"\s*:\s*"ringlet-(veth|ipam)"`)
	// metaPluginPattern matches a file whose plugin passes each call on to another network configuration.
	metaPluginPattern = regexp.MustCompile(`"type"\s*:\s*"(multus|multus-shim|genie|danm)"`)
	// delegatesPattern matches a meta-plugin's file that has its own copy of the default network.
	delegatesPattern = regexp.MustCompile(`"delegates"\s*:\s*\[\s*\{`)
)

// DisableOverridingFiles ensures that the runtime, which attaches every pod with the first file by name, uses no
// other allocator. It renames each file that precedes the first one of Ringlet, and restores the later ones.
// A meta-plugin's file stays, because that plugin selects the next file. It returns the names that it has disabled.
func (c Config) DisableOverridingFiles() (disabledNames []string, _ error) {
	if c.Path == "" {
		return nil, nil
	}
	directory := filepath.Dir(c.Path)
	names, err := listFileNames(directory)
	problems, hasRingletFile := []error{err}, false
	for _, name := range names {
		path := filepath.Join(directory, name)
		if hasRingletFile {
			// This fails if nothing is disabled, or another program has written the file again.
			_ = unix.Renameat2(unix.AT_FDCWD, path+disabledSuffix, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
			continue
		}
		contents, err := os.ReadFile(path)
		_, entryErr := os.Lstat(path) // A symbolic link may resolve only on the node.
		switch {
		case errors.Is(entryErr, fs.ErrNotExist):
		case ringletPattern.Match(contents) || path == c.Path:
			hasRingletFile = true
		case err == nil && !json.Valid(contents):
			// A meta-plugin may be writing the file.
			problems = append(problems, fmt.Errorf("the network configuration %s takes precedence, "+
				"and is not valid JSON; correct or delete it", name))
		case !metaPluginPattern.Match(contents):
			if err := os.Rename(path, path+disabledSuffix); err != nil {
				problems = append(problems, fmt.Errorf("disable the network configuration %s: %w", name, err))
			} else {
				disabledNames = append(disabledNames, name)
			}
		case delegatesPattern.Match(contents):
			problems = append(problems, fmt.Errorf("the network configuration %s takes precedence, and delegates "+
				"to another allocator; restart its plugin's pod, or make %s its default network",
				name, filepath.Base(c.Path)))
		}
	}
	return disabledNames, errors.Join(problems...)
}

// listFileNames returns the sorted names of the network configurations in directory, including the disabled ones.
func listFileNames(directory string) (names []string, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := strings.TrimSuffix(entry.Name(), disabledSuffix); hasConfigExtension(name) && !entry.IsDir() {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
