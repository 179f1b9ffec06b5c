package importer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"ringlet/internal/api"
	"ringlet/internal/runtime/cni"
)

// HostLocalRoot is the default directory in which host-local keeps one directory per network.
const HostLocalRoot = "/var/lib/cni/networks"

// maxReservationBytes exceeds any container ID and interface name that fit an allocation ID.
const maxReservationBytes = 4096

// HostLocalOptions supplies what host-local's files do not record.
type HostLocalOptions struct {
	// Network is the CNI network's name. It defaults to the directory's name.
	Network string
	// DefaultInterface is used for files that hold only a container ID, as early releases wrote them.
	DefaultInterface string
}

// ReadHostLocal reads the directory in which the host-local plugin keeps one
// network's reservations: one file per address, named after it, that holds a
// container ID and an interface name. The entries have the IDs that the Ringlet
// plugin derives, so the runtime's later DEL releases them.
func (input *Input) ReadHostLocal(directory string, options HostLocalOptions) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if options.Network == "" {
		options.Network = filepath.Base(directory)
	}
	if err := cni.ValidateName(options.Network); err != nil {
		return fmt.Errorf("network name of %s: %w; pass the \"name\" of the CNI configuration as --network", directory, err)
	}
	files, err := os.ReadDir(directory)
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		address, parseErr := netip.ParseAddr(file.Name())
		switch {
		case file.IsDir():
			return fmt.Errorf("%s contains directories; name the directory of each network to import, such as %s", directory, path)
		case file.Name() == "lock" || strings.HasPrefix(file.Name(), "last_reserved_ip"):
		case parseErr != nil:
			input.Skipped = append(input.Skipped, Problem{path, "the file name is not an address"})
		default:
			input.addReservation(path, address, options)
		}
	}
	return err
}

// CheckHostLocalRecords adds a failure for each address of cidrs that a network under root records and the
// input lacks, unless the input has a row and kernel shows the address of every container. Call it after reading all input.
func (input *Input) CheckHostLocalRecords(root string, cidrs []netip.Prefix, kernel api.ImportScan) {
	if len(input.Entries)+input.EndedCount > 0 && showsEveryAddress(kernel) {
		return
	}
	_ = fs.WalkDir(os.DirFS(root), ".", func(name string, _ fs.DirEntry, err error) error {
		path := filepath.Join(root, name)
		address, _ := netip.ParseAddr(filepath.Base(name))
		switch _, isListed := input.byAddress[address]; {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			input.addFailure(path, fmt.Errorf("host-local may record a container here: %w; pass --force if it records none", err))
		case !isListed && containsAddress(cidrs, address):
			input.addFailure(path, fmt.Errorf("host-local records %s, which the input lacks; import %s, or pass --force if no container has the address", address, filepath.Dir(path)))
		}
		return nil
	})
}

func (input *Input) addReservation(path string, address netip.Addr, options HostLocalOptions) {
	switch attachment, err := readReservation(path, options); {
	case errors.Is(err, os.ErrNotExist):
		input.Skipped = append(input.Skipped, Problem{path, "the address was released during the import"})
	case err != nil:
		input.addFailure(path, err)
	default:
		input.addEntry(Entry{Location: path, ID: attachment.AllocationID(), Address: address})
	}
}

func readReservation(path string, options HostLocalOptions) (cni.Attachment, error) {
	file, err := os.Open(path)
	if err != nil {
		return cni.Attachment{}, err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, maxReservationBytes))
	if err != nil {
		return cni.Attachment{}, err
	}
	fields := strings.Fields(strings.TrimPrefix(string(contents), "\ufeff"))
	if len(fields) == 1 {
		fields = append(fields, options.DefaultInterface)
	}
	if len(fields) != 2 {
		return cni.Attachment{}, fmt.Errorf("the file holds %.100q; expected a container ID and an interface name; delete it if no container has the address", contents)
	}
	if err := cni.ValidateName(fields[0]); err != nil {
		return cni.Attachment{}, fmt.Errorf("container ID: %w", err)
	}
	return cni.Attachment{Network: options.Network, ContainerID: fields[0], Interface: fields[1]}, cni.ValidateInterface(fields[1])
}
