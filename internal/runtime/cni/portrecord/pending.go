package portrecord

import (
	"encoding/hex"
	"errors"
	"hash/fnv"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// ChainedRemovalCommand is the CNI_COMMAND that sends portmap the DEL of a PendingDelete.
	ChainedRemovalCommand = "RINGLET_REMOVE_CHAINED_PORTS"
	// NoMappingMessage is part of that command's error if portmap has failed, and no rule leads to the attachment.
	NoMappingMessage = "no port mapping was found"
	// ListingCommand is the CNI_COMMAND that prints each address to which a port mapping of the host may lead.
	ListingCommand = "RINGLET_LIST_DESTINATIONS"
	// AddressesVariable of a PendingDelete holds its addresses, and AbsentProgramsVariable the firewalls that its ADD lacked. An older release omits them.
	AddressesVariable, AbsentProgramsVariable = "RINGLET_ADDRESSES", "RINGLET_ABSENT_PROGRAMS"
	pendingDirectoryName                      = "pending-deletes"
)

// PendingDelete is the path of a file that exists from an attachment's ADD to its DEL. No plugin
// sees the later entries of its chain, so any attachment may have the rules of a chained portmap.
type PendingDelete string

// LocatePendingDelete returns the file of the attachment id, whose allocation has the IPv4 address.
func LocatePendingDelete(runtimeDirectory, id string, address netip.Addr) PendingDelete {
	return PendingDelete(filepath.Join(runtimeDirectory, pendingDirectoryName, HashID(id)+nameSeparator+address.String()))
}

// HashID shortens id, which may be longer than a file name.
func HashID(id string) string {
	hash := fnv.New128a()
	hash.Write([]byte(id))
	return hex.EncodeToString(hash.Sum(nil))
}

// ParseName returns the result of HashID and the text of the address.
func (p PendingDelete) ParseName() (idHash, address string) {
	idHash, address, _ = strings.Cut(filepath.Base(string(p)), nameSeparator)
	return idHash, address
}

// ListPendingDeletes returns nothing if the directory cannot be read.
func ListPendingDeletes(runtimeDirectory string) (paths []PendingDelete) {
	directory := filepath.Join(runtimeDirectory, pendingDirectoryName)
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if isTemporary := strings.HasPrefix(file.Name(), "."); !isTemporary {
			paths = append(paths, PendingDelete(directory+"/"+file.Name()))
		}
	}
	return paths
}

// WriteFile atomically creates the file.
func (p PendingDelete) WriteFile(invocation Invocation) error {
	return writeInvocation(string(p), invocation)
}

// ReadFile returns fs.ErrNotExist after the DEL.
func (p PendingDelete) ReadFile() (Invocation, error) { return readInvocation(string(p)) }

// RemoveFile deletes the file, if it exists.
func (p PendingDelete) RemoveFile() error { return os.RemoveAll(string(p)) }

func selectPendingDeletes(runtimeDirectory, id string) []PendingDelete {
	expectedHash := HashID(id)
	return slices.DeleteFunc(ListPendingDeletes(runtimeDirectory), func(pending PendingDelete) bool {
		idHash, _ := pending.ParseName()
		return idHash != expectedHash
	})
}

// ListPendingAddresses returns the address of each file of id.
func ListPendingAddresses(runtimeDirectory, id string) (addresses []netip.Addr) {
	for _, pending := range selectPendingDeletes(runtimeDirectory, id) {
		_, text := pending.ParseName()
		if address, err := netip.ParseAddr(text); err == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// RemovePendingDeletes deletes the files of id.
func RemovePendingDeletes(runtimeDirectory, id string) (err error) {
	for _, pending := range selectPendingDeletes(runtimeDirectory, id) {
		err = errors.Join(err, pending.RemoveFile())
	}
	return err
}
