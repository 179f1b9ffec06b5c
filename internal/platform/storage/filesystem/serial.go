package filesystem

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// MemberPrefix marks the serial of a disk under Btrfs or a stacked device (LVM, LUKS, MD, multipath).
// Such a disk can be added or removed while the filesystem is mounted.
const MemberPrefix = "member/"

// ReplacementPrefix begins a line after the serials, with the Unix time at which the filesystem's latest `btrfs replace` has
// finished, or 0. The filesystem stores that time, so it outlasts a power loss, and a block-level copy keeps it.
const ReplacementPrefix = "\nreplaced-at="

// LowestDevicePrefix begins a line after that of ReplacementPrefix, with the lowest device ID of the
// filesystem. Only `btrfs device remove` raises it, and a block-level copy keeps it.
const LowestDevicePrefix = "\nlowest-device="

// serialAttributes are the sysfs attributes of virtio, of NVMe and of SCSI disks.
var serialAttributes = []string{"serial", "device/serial", "device/wwid"}

// ReadDiskSerial implements FileSystem.
func (OS) ReadDiskSerial(directory string) string {
	var status unix.Stat_t
	for unix.Stat(directory, &status) != nil && directory != filepath.Dir(directory) {
		directory = filepath.Dir(directory)
	}
	btrfsUUID := readBtrfsUUID(directory)
	serial := readSysfsSerial("/sys", status.Dev, btrfsUUID)
	if serial != "" && btrfsUUID != "" {
		if replacement := describeBtrfsReplacement(directory); replacement != "" {
			serial += replacement + describeLowestDevice("/sys", btrfsUUID)
		}
	}
	return serial
}

// readSysfsSerial is ReadDiskSerial for the filesystem on device. A Btrfs filesystem
// has an anonymous device number, so btrfsUUID identifies it, unless that is empty.
func readSysfsSerial(sysfs string, device uint64, btrfsUUID string) string {
	serials := listSerials(sysfs, fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device)), "")
	if btrfsUUID != "" {
		serials = listMemberSerials(sysfs, filepath.Join(sysfs, "fs/btrfs", btrfsUUID, "devices"))
	}
	slices.Sort(serials)
	return strings.Join(slices.Compact(serials), "\n")
}

// listSerials returns prefix+ATTRIBUTE=SERIAL for the device MAJOR:MINOR, or else the serials of its members.
func listSerials(sysfs, deviceNumber, prefix string) []string {
	device := filepath.Join(sysfs, "dev/block", deviceNumber)
	if _, err := os.Stat(device + "/partition"); err == nil {
		device += "/.." // The kernel follows the symbolic link first, so the path must not be cleaned.
	}
	for _, attribute := range serialAttributes {
		if serial := strings.ToLower(readAttribute(device + "/" + attribute)); serial != "" {
			return []string{prefix + attribute + "=" + serial}
		}
	}
	return listMemberSerials(sysfs, device+"/slaves")
}

// listMemberSerials returns the serials of the devices that have a link in directory.
func listMemberSerials(sysfs, directory string) (serials []string) {
	members, _ := os.ReadDir(directory) // A plain disk has none.
	for _, member := range members {
		if deviceNumber := readAttribute(directory + "/" + member.Name() + "/dev"); deviceNumber != "" {
			serials = append(serials, listSerials(sysfs, deviceNumber, MemberPrefix)...)
		}
	}
	return serials
}

// readAttribute returns "" for an attribute that the device lacks.
func readAttribute(path string) string {
	content, _ := os.ReadFile(path)
	return strings.TrimSpace(string(content))
}

// readBtrfsUUID returns "" unless directory is on Btrfs.
func readBtrfsUUID(directory string) string {
	// BTRFS_IOC_FS_INFO fills a struct btrfs_ioctl_fs_info_args of 1,024 bytes, which has the UUID at offset 16.
	// Its direction bits are those of FS_IOC_GETFLAGS, and differ between architectures.
	const fsInfoRequest = unix.FS_IOC_GETFLAGS&0xe000_0000 | 1024<<16 | 0x94<<8 | 31
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) != nil || uint32(status.Type) != unix.BTRFS_SUPER_MAGIC {
		return ""
	}
	var info [1024]byte
	if !tryIoctl(directory, fsInfoRequest, unsafe.Pointer(&info)) {
		return ""
	}
	return fmt.Sprintf("%x-%x-%x-%x-%x", info[16:20], info[20:22], info[22:24], info[24:26], info[26:32])
}

// describeBtrfsReplacement returns the line with ReplacementPrefix, or "" without CAP_SYS_ADMIN.
func describeBtrfsReplacement(directory string) string {
	// BTRFS_IOC_DEV_REPLACE takes a struct btrfs_ioctl_dev_replace_args of 2,600 bytes.
	const (
		replaceRequest = (unix.FS_IOC_GETFLAGS|unix.FS_IOC_SETFLAGS)&0xe000_0000 | 2600<<16 | 0x94<<8 | 53
		statusCommand  = 1
		finishedState  = 2
	)
	arguments := struct {
		command, _, state, _, _, stoppedAt uint64
		_                                  [2600 - 6*8]byte
	}{command: statusCommand}
	if !tryIoctl(directory, replaceRequest, unsafe.Pointer(&arguments)) {
		return ""
	}
	if arguments.state != finishedState {
		arguments.stoppedAt = 0
	}
	return fmt.Sprint(ReplacementPrefix, arguments.stoppedAt)
}

// describeLowestDevice returns the line with LowestDevicePrefix, or "" before Linux 5.6.
func describeLowestDevice(sysfs, btrfsUUID string) string {
	devices, _ := os.ReadDir(filepath.Join(sysfs, "fs/btrfs", btrfsUUID, "devinfo"))
	var ids []uint64
	for _, device := range devices {
		// The target of a running `btrfs replace` has the ID 0.
		if id, _ := strconv.ParseUint(device.Name(), 10, 64); id > 0 {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprint(LowestDevicePrefix, slices.Min(ids))
}

func tryIoctl(directory string, request uintptr, argument unsafe.Pointer) bool {
	file, err := os.Open(directory)
	if err != nil {
		return false
	}
	defer Close(file)
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument))
	return errno == 0
}
