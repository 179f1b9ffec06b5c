package portrecord

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/fnv"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"ringlet/internal/core/attachment"
	"ringlet/internal/runtime/cni"
)

const (
	// ChainedRemovalCommand is the CNI_COMMAND that sends portmap the DEL of a PendingDelete.
	ChainedRemovalCommand = "RINGLET_REMOVE_CHAINED_PORTS"
	// BypassVariable makes that command delete the rules itself. An older release ignores it.
	BypassVariable = "RINGLET_BYPASS_PORTMAP"
	// NoMappingMessage is part of that command's error if portmap has failed, and no rule leads to the attachment.
	NoMappingMessage = "no port mapping was found"
	// ListingCommand is the CNI_COMMAND that prints each address to which a port mapping of the host may lead.
	ListingCommand = "RINGLET_LIST_DESTINATIONS"
	// AddressesVariable of a PendingDelete holds its addresses, and AbsentProgramsVariable the firewalls that its ADD lacked. An older release omits them.
	// In a Record, AbsentProgramsVariable names the firewall that portmap is known not to have used.
	AddressesVariable, AbsentProgramsVariable = "RINGLET_ADDRESSES", "RINGLET_ABSENT_PROGRAMS"
	// IDVariable holds the ID of its allocation, and NamespaceVariable the result of FormatNamespaceID, which an older release omits.
	IDVariable, NamespaceVariable = "RINGLET_RELEASE_ID", "RINGLET_NAMESPACE_ID"
	pendingDirectoryName          = "pending-deletes"
)

// Each file is in the subdirectory that its ID selects. An empty index entry of the same name is in the one
// that its address selects. So no ADD or DEL lists the files of all running containers.
const (
	idBucketPrefix, addressBucketPrefix = "id-", "address-"
	bucketCount                         = 61
)

// PendingDelete is the path of a file that exists from an attachment's ADD to its DEL. No plugin
// sees the later entries of its chain, so any attachment may have the rules of a chained portmap.
type PendingDelete string

// LocatePendingDelete returns the file of the attachment id, whose allocation has the IPv4 address.
func LocatePendingDelete(runtimeDirectory, id string, address netip.Addr) PendingDelete {
	return locateFile(filepath.Join(runtimeDirectory, pendingDirectoryName), HashID(id)+nameSeparator+address.String())
}

// WithAttachment returns the content of a PendingDelete: the runtime's environment of i, with the variables of the attachment id.
func (i Invocation) WithAttachment(id string, namespace attachment.Namespace, addresses []netip.Addr) Invocation {
	var addressTexts []string
	for _, address := range addresses {
		addressTexts = append(addressTexts, address.String())
	}
	attached, _ := cni.ParseAllocationID(id)
	i.ID, i.Environment = id, slices.Clone(i.Environment)
	for _, variable := range [][2]string{
		{IDVariable, id}, {NamespaceVariable, FormatNamespaceID(namespace)}, {AddressesVariable, strings.Join(addressTexts, " ")},
		{"CNI_NETNS", namespace.Path}, {"CNI_IFNAME", attached.Interface},
	} {
		prefix := variable[0] + "="
		i.Environment = append(slices.DeleteFunc(i.Environment, func(entry string) bool { return strings.HasPrefix(entry, prefix) }), prefix+variable[1])
	}
	return i
}

// FormatNamespaceID returns the inode and cookie of namespace, or "" if they are unknown.
func FormatNamespaceID(namespace attachment.Namespace) string {
	if namespace.Inode == 0 {
		return ""
	}
	return fmt.Sprint(namespace.Inode, namespace.Cookie)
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
	root := filepath.Join(runtimeDirectory, pendingDirectoryName)
	buckets, _ := os.ReadDir(root)
	for _, bucket := range buckets {
		if strings.HasPrefix(bucket.Name(), idBucketPrefix) {
			paths = append(paths, listBucket(root, bucket.Name())...)
		}
	}
	return paths
}

// ListConflictingDeletes returns the files that have either id or address, but not both. Some may no longer exist.
func ListConflictingDeletes(runtimeDirectory, id string, address netip.Addr) []PendingDelete {
	root, idHash, addressText := filepath.Join(runtimeDirectory, pendingDirectoryName), HashID(id), address.String()
	withAddress := slices.DeleteFunc(listBucket(root, selectBucket(addressBucketPrefix, addressText)), func(pending PendingDelete) bool {
		_, pendingAddress := pending.ParseName()
		return pendingAddress != addressText
	})
	own := locateFile(root, idHash+nameSeparator+addressText)
	return slices.DeleteFunc(append(selectPendingDeletes(runtimeDirectory, id), withAddress...), func(pending PendingDelete) bool { return pending == own })
}

func listBucket(root, bucket string) (paths []PendingDelete) {
	files, _ := os.ReadDir(root + "/" + bucket)
	for _, file := range files {
		if isTemporary := strings.HasPrefix(file.Name(), "."); !isTemporary {
			paths = append(paths, locateFile(root, file.Name()))
		}
	}
	return paths
}

func locateFile(root, name string) PendingDelete {
	idHash, _, _ := strings.Cut(name, nameSeparator)
	return PendingDelete(root + "/" + selectBucket(idBucketPrefix, idHash) + "/" + name)
}

func (p PendingDelete) locateIndexEntry() string {
	_, address := p.ParseName()
	return filepath.Join(filepath.Dir(filepath.Dir(string(p))), selectBucket(addressBucketPrefix, address), filepath.Base(string(p)))
}

func selectBucket(prefix, key string) string {
	hash := fnv.New32a()
	hash.Write([]byte(key))
	return prefix + strconv.Itoa(int(hash.Sum32()%bucketCount))
}

// WriteFile atomically creates the file, after its index entry.
func (p PendingDelete) WriteFile(invocation Invocation) error {
	entry := p.locateIndexEntry()
	// Without the entry, the daemon still finds the file.
	if os.MkdirAll(filepath.Dir(entry), 0o700) == nil {
		_ = unix.Mknod(entry, unix.S_IFREG|0o600, 0)
	}
	err := writeInvocation(string(p), invocation)
	if err != nil && unix.Access(string(p), unix.F_OK) != nil {
		_ = unix.Unlink(entry)
	}
	return err
}

// ReadFile returns fs.ErrNotExist after the DEL.
func (p PendingDelete) ReadFile() (Invocation, error) { return readInvocation(string(p)) }

// RemoveFile deletes the file, if it exists, and then its index entry.
func (p PendingDelete) RemoveFile() error {
	if err := os.RemoveAll(string(p)); err != nil {
		return err
	}
	return os.RemoveAll(p.locateIndexEntry())
}

func selectPendingDeletes(runtimeDirectory, id string) []PendingDelete {
	root, expectedHash := filepath.Join(runtimeDirectory, pendingDirectoryName), HashID(id)
	return slices.DeleteFunc(listBucket(root, selectBucket(idBucketPrefix, expectedHash)), func(pending PendingDelete) bool {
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
