package release

import (
	"errors"
	"net/netip"
	"slices"
	"sync"

	"ringlet/internal/platform/netns"
)

// inspector looks for the addresses of holds. It lasts for one pass over them,
// and reads the process table and each directory at most once.
type inspector struct {
	indexProcesses       func() (map[uint64]netns.Reference, error)
	addressesByDirectory map[string][]netip.Addr
}

func newInspector() *inspector {
	return &inspector{
		indexProcesses:       sync.OnceValues(netns.IndexProcessNamespaces),
		addressesByDirectory: make(map[string][]netip.Addr),
	}
}

func (i *inspector) isConfigured(candidate *hold) (bool, error) {
	var addresses []netip.Addr
	var err error
	if candidate.namespace.Inode == 0 {
		addresses, err = i.listDirectoryAddresses(candidate.namespace.Path)
	} else {
		addresses, err = i.listNamespaceAddresses(candidate)
	}
	return slices.Contains(addresses, candidate.address), err
}

// listNamespaceAddresses returns no addresses for a namespace that is gone. If
// only its path is gone, it points candidate at a process that is still inside.
func (i *inspector) listNamespaceAddresses(candidate *hold) ([]netip.Addr, error) {
	if addresses, err := candidate.namespace.ListAddresses(); !errors.Is(err, netns.ErrNotVisible) {
		candidate.isAbsenceConclusive = true
		return addresses, err
	}
	byInode, err := i.indexProcesses()
	if replacement, found := byInode[candidate.namespace.Inode]; found {
		candidate.namespace = replacement
		return replacement.ListAddresses()
	}
	if !candidate.isAbsenceConclusive && candidate.namespace.MayBeHidden() {
		return nil, netns.ErrNotVisible
	}
	return nil, err
}

func (i *inspector) listDirectoryAddresses(directory string) ([]netip.Addr, error) {
	all, found := i.addressesByDirectory[directory]
	if found {
		return all, nil
	}
	namespaces, err := netns.ListMounted(directory)
	if err != nil {
		return nil, err
	}
	for _, namespace := range namespaces {
		addresses, err := namespace.ListAddresses()
		if err != nil && !errors.Is(err, netns.ErrNotVisible) {
			return nil, err
		}
		all = append(all, addresses...)
	}
	i.addressesByDirectory[directory] = all
	return all, nil
}
