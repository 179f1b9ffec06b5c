// Package portrecord lists the attachments for which ringlet-veth has published ports, so that
// their firewall rules can be removed without a DEL. Like those rules, the records last until a reboot.
package portrecord

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

const (
	// RemovalCommand is the CNI_COMMAND that removes the port mappings of an attachment whose interface is gone.
	RemovalCommand = "RINGLET_REMOVE_PORTS"
	// DaemonPortsPath is the API path at which a GET returns the daemon's TCP "listeners".
	DaemonPortsPath = "/v1/cni/listeners"
	directoryName   = "published-ports"
	nameSeparator   = "_"
	fieldSeparator  = "\x00"
)

// Record describes one attachment. Its fields are in its file's name.
type Record struct {
	// HostInterface is the name of the host's end of the veth pair.
	HostInterface string
	Addresses     []netip.Addr
}

// Invocation is how the runtime ran the plugin for the ADD. It is the content of a record's file.
type Invocation struct {
	ID, Executable string
	Environment    []string
}

// GetVariable returns "" unless Environment sets name.
func (i Invocation) GetVariable(name string) string {
	for _, entry := range i.Environment {
		if value, found := strings.CutPrefix(entry, name+"="); found {
			return value
		}
	}
	return ""
}

// HasIPv6Address reports whether AddressesVariable has one.
func HasIPv6Address(getVariable func(name string) string) bool {
	return strings.Contains(getVariable(AddressesVariable), ":")
}

// ListRecords returns nothing if the records cannot be read.
func ListRecords(runtimeDirectory string) (records []Record) {
	files, _ := os.ReadDir(filepath.Join(runtimeDirectory, directoryName))
	for _, file := range files {
		fields := strings.Split(file.Name(), nameSeparator)
		record := Record{HostInterface: fields[0]}
		for _, field := range fields[1:] {
			if address, err := netip.ParseAddr(field); err == nil {
				record.Addresses = append(record.Addresses, address)
			}
		}
		if isTemporary := strings.HasPrefix(file.Name(), "."); !isTemporary {
			records = append(records, record)
		}
	}
	return records
}

func (r Record) getPath(runtimeDirectory string) string {
	name := r.HostInterface
	for _, address := range r.Addresses {
		name += nameSeparator + address.String()
	}
	return filepath.Join(runtimeDirectory, directoryName, name)
}

// WriteFile atomically creates the record.
func (r Record) WriteFile(runtimeDirectory string, invocation Invocation) error {
	return writeInvocation(r.getPath(runtimeDirectory), invocation)
}

func writeInvocation(path string, invocation Invocation) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	content := strings.Join(append([]string{invocation.ID, invocation.Executable}, invocation.Environment...), fieldSeparator)
	return renameio.WriteFile(path, []byte(content), 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// ReadFile returns fs.ErrNotExist if the record has been removed.
func (r Record) ReadFile(runtimeDirectory string) (Invocation, error) {
	return readInvocation(r.getPath(runtimeDirectory))
}

func readInvocation(path string) (Invocation, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Invocation{}, err
	}
	fields := strings.Split(string(content), fieldSeparator)
	if len(fields) < 2 {
		return Invocation{}, fmt.Errorf("%s is not a record of published ports; delete it", path)
	}
	return Invocation{ID: fields[0], Executable: fields[1], Environment: fields[2:]}, nil
}

// RemoveFile deletes the record, if it exists.
func (r Record) RemoveFile(runtimeDirectory string) error {
	return os.RemoveAll(r.getPath(runtimeDirectory))
}
