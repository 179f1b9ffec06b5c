// Package plugin implements the CNI plugins ringlet-veth and ringlet-ipam, for
// specification versions 0.1.0 to 1.1.0. They differ only in their interfaceDriver.
//
// Process start-up dominates the latency of ADD, so the package does not link
// net, net/http, encoding/json or the CNI project's skel package, and the
// executables are static even when cgo is available. See journal/plugin-startup.md.
package plugin

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fastjson"

	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/cni/spool"
)

// supportedVersions is sorted from oldest to newest.
var supportedVersions = []string{"0.1.0", "0.2.0", "0.3.0", "0.3.1", "0.4.0", "1.0.0", "1.1.0"}

// interfaceDriver is the part of each command that concerns the container's interface.
type interfaceDriver interface {
	// attachContainer completes an ADD through runAllocation, and describes it in result.
	attachContainer(request *addRequest, result *fastjson.Value) error
	// detachContainer precedes the release of entry by DEL, and reports whether it has deleted the
	// interface that it made. It may return errOtherNamespace.
	detachContainer(entry spool.Entry) (isDeleted bool, err error)
	// deleteStaleInterface precedes the release of id, which holds addresses, by GC.
	deleteStaleInterface(id string, addresses []netip.Addr) error
	// checkInterface compares the kernel's state with previousResult, which may be nil.
	checkInterface(id string, previousResult *fastjson.Value) error
}

// invocation is one execution of a plugin.
type invocation struct {
	executable string
	driver     interfaceDriver
	// settingsKey is the member of the configuration that has settingFields, or "" for the top level.
	settingsKey string

	getenv func(name string) string
	output io.Writer
	// deadline ends every wait of the command, and replyTimeout each wait for the daemon.
	deadline          time.Time
	replyTimeout      time.Duration
	retriesConnection bool
	// verificationDeadline is zero except in an ADD.
	verificationDeadline time.Time
	// overlap, unless nil, runs once, after the next request is sent.
	overlap overlappedWork
	// isReplyMissing means that a request was sent and not answered, so that its effect is unknown.
	isReplyMissing bool
	// arena builds the JSON output.
	arena fastjson.Arena

	config           *fastjson.Value
	version          string
	network          string
	runtimeDirectory string
}

// runPlugin writes the result or the error of the command, and returns the exit status.
func (c *invocation) runPlugin(input io.Reader) int {
	c.replyTimeout, c.version = requestTimeout, supportedVersions[len(supportedVersions)-1]
	exitStatus := 0
	result, err := c.runCommand(input)
	if err != nil {
		result, exitStatus = c.encodeError(err), 1
	}
	if result != nil {
		result.Set("cniVersion", c.arena.NewString(c.version))
		if _, err := c.output.Write(append(result.MarshalTo(nil), '\n')); err != nil {
			return 1
		}
	}
	return exitStatus
}

func (c *invocation) runCommand(input io.Reader) (*fastjson.Value, error) {
	command := c.getenv("CNI_COMMAND")
	var result *fastjson.Value
	var run func() error
	minVersion, timeout := supportedVersions[0], requestTimeout
	switch command {
	case "VERSION":
		return c.listVersions(input), nil
	case saveCommand:
		return nil, c.copyPendingRelease()
	case "ADD":
		result, c.retriesConnection = c.arena.NewObject(), true
		c.verificationDeadline = time.Now().Add(verificationTimeout)
		run = func() error { return c.addAttachment(result) }
	case "DEL":
		run, timeout = c.deleteAttachment, deleteTimeout
	case "CHECK":
		run, minVersion = c.checkAttachment, "0.4.0"
	case "STATUS":
		run, minVersion = c.checkStatus, "1.1.0"
	case "GC":
		run, minVersion, timeout, c.replyTimeout = c.collectGarbage, "1.1.0", collectionTimeout, collectionTimeout
	default:
		return nil, newError(codeInvalidEnvironment,
			"CNI_COMMAND is %q, expected ADD, DEL, CHECK, STATUS, GC or VERSION: %s is a CNI plugin, run by a container runtime", command, c.executable)
	}
	c.deadline = time.Now().Add(timeout)
	if err := c.loadConfig(input); err != nil {
		return nil, err
	}
	if c.isVersionBefore(minVersion) {
		return nil, newError(codeIncompatibleVersion, "%s requires cniVersion %s or later, got %s", command, minVersion, c.version)
	}
	return result, run()
}

// listVersions answers VERSION, which must succeed for any input.
func (c *invocation) listVersions(input io.Reader) *fastjson.Value {
	if config, err := parseConfig(input); err == nil {
		if version, _ := getString(config, "cniVersion"); slices.Contains(supportedVersions, version) {
			c.version = version
		}
	}
	result := c.arena.NewObject()
	result.Set("supportedVersions", c.encodeStrings(supportedVersions))
	return result
}

func (c *invocation) isVersionBefore(version string) bool {
	return slices.Index(supportedVersions, c.version) < slices.Index(supportedVersions, version)
}

// getAllocationID returns the ID of the attachment that the environment names.
func (c *invocation) getAllocationID() (string, error) {
	attachment := cni.Attachment{Network: c.network, ContainerID: c.getenv("CNI_CONTAINERID"), Interface: c.getenv("CNI_IFNAME")}
	if err := cni.ValidateName(attachment.ContainerID); err != nil {
		return "", newError(codeInvalidEnvironment, "CNI_CONTAINERID: %v", err)
	}
	if err := cni.ValidateInterface(attachment.Interface); err != nil {
		return "", newError(codeInvalidEnvironment, "CNI_IFNAME: %v", err)
	}
	return attachment.AllocationID(), nil
}

// formatAllocationPath returns the API path of id, percent-encoded.
func formatAllocationPath(id string) string {
	const unreserved = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~"
	path := []byte(allocationsPath + "/")
	for _, character := range []byte(id) {
		if strings.IndexByte(unreserved, character) >= 0 {
			path = append(path, character)
		} else {
			path = fmt.Appendf(path, "%%%02X", character)
		}
	}
	return string(path)
}
