package netns

import (
	"errors"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxNewMountCount limits the calls of statmount in one search. For more, mountinfo is faster.
	maxNewMountCount = 256
	// The rest is from linux/mount.h.
	rootMountID         = ^uint64(0)
	statmountSuperblock = 0x01
	statmountRoot       = 0x08
	statmountPoint      = 0x10
)

// mountRequest is struct mnt_id_req. A zero namespaceID selects the caller's mount namespace.
type mountRequest struct {
	size, _                         uint32
	mountID, parameter, namespaceID uint64
}

// mountStatus is struct statmount.
type mountStatus struct {
	_                       [3]uint64
	filesystemType          uint64
	_                       [9]uint64
	rootOffset, pointOffset uint32
	_                       [50]uint64
	text                    [2 * unix.PathMax]byte
}

func (t *mountTable) queryMounts(call uintptr, mountID, parameter uint64, result unsafe.Pointer, capacity int) (int, error) {
	request := mountRequest{mountID: mountID, parameter: parameter, namespaceID: t.namespaceID}
	request.size = uint32(unsafe.Sizeof(request))
	count, _, errno := unix.Syscall6(call, uintptr(unsafe.Pointer(&request)), uintptr(result), uintptr(capacity), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// readMountNamespaceID returns zero before Linux 6.11.
func readMountNamespaceID(path string) (id uint64) {
	if descriptor, _, err := openNamespace(path); err == nil {
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), unix.NS_GET_MNTNS_ID, uintptr(unsafe.Pointer(&id)))
		_ = unix.Close(descriptor)
	}
	return id
}

// listMountIDs returns the mounts' IDs, which are never reused, in ascending order. It returns nil before Linux 6.8.
func (t *mountTable) listMountIDs() []uint64 {
	if t.root != "" && t.namespaceID == 0 {
		return nil
	}
	for capacity := len(t.visitedIDs) + maxNewMountCount; ; capacity *= 4 {
		ids := make([]uint64, capacity)
		if count, err := t.queryMounts(unix.SYS_LISTMOUNT, rootMountID, 0, unsafe.Pointer(&ids[0]), capacity); err != nil {
			return nil
		} else if count < capacity {
			return ids[:count]
		}
	}
}

// visitNewMounts visits the namespaces of those ids that visitedIDs lacks. After false, the caller must read mountinfo.
func (t *mountTable) visitNewMounts(ids []uint64, visit visitFunc) (isComplete bool) {
	var newIDs []uint64
	for _, id := range ids {
		if _, isVisited := slices.BinarySearch(t.visitedIDs, id); !isVisited {
			newIDs = append(newIDs, id)
		}
	}
	if len(ids) == 0 || len(t.visitedIDs) == 0 || len(newIDs) > maxNewMountCount {
		return false
	}
	var status mountStatus
	for _, id := range newIDs {
		readStatus := func() error {
			_, err := t.queryMounts(unix.SYS_STATMOUNT, id, statmountSuperblock|statmountRoot|statmountPoint, unsafe.Pointer(&status), int(unsafe.Sizeof(status)))
			return err
		}
		err := readStatus()
		if err == nil && status.filesystemType == unix.NSFS_MAGIC {
			if inode, isNetwork := parseLink(unix.ByteSliceToString(status.text[status.rootOffset:])); isNetwork {
				err = visit(t.root+unix.ByteSliceToString(status.text[status.pointOffset:]), inode)
			}
		}
		// The mount may have ended since it was listed.
		if err != nil && !errors.Is(readStatus(), unix.ENOENT) {
			return false
		}
	}
	return true
}
