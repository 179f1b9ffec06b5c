package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"ringlet/internal/api"
)

// AnonymousIDPrefix starts the ID of an address that is listed alone.
const AnonymousIDPrefix = "imported/"

// Limits on one list.
const (
	// MaxListBytes allows an orchestrator's table of a whole fleet.
	MaxListBytes = 256 << 20
	maxLineBytes = 64 << 10
	// maxEntryCount is far above the containers of one host.
	maxEntryCount = 1 << 16
	// maxProblemCount limits the failures, and separately the headers and the reported skips.
	maxProblemCount = 1000
)

var (
	// liveStatus matches the statuses, other than Running, that no ended pod has.
	liveStatus = regexp.MustCompile(`(?i)(BackOff|ErrImagePull|PodInitializing|NotReady|^Init:\d+/\d+)$`)
	// addressFragment matches a mistyped address, so that its line is never taken for a header.
	addressFragment = regexp.MustCompile(`\d\W+\d+\W+\d+\W+\d|\d\.\d`)
)

// ListOptions selects this host's rows in a table that has a node column.
type ListOptions struct {
	NodeName string
	// HostAddresses identify the pods that use the host's own network.
	HostAddresses []netip.Addr
	// Kernel decides which of this host's pods are live, if it is complete.
	Kernel api.ImportScan
}

// ApplyDefaults takes the addresses, and the name unless it is set, from the running host.
func (o *ListOptions) ApplyDefaults() error {
	hostName, nameErr := os.Hostname()
	o.NodeName = cmp.Or(o.NodeName, hostName)
	interfaceAddresses, err := net.InterfaceAddrs()
	for _, interfaceAddress := range interfaceAddresses {
		if prefix, err := netip.ParsePrefix(interfaceAddress.String()); err == nil {
			o.HostAddresses = append(o.HostAddresses, prefix.Addr())
		}
	}
	return errors.Join(nameErr, err)
}

// listReader reads one list into input.
type listReader struct {
	ListOptions
	input *Input
	// header is the zero value if the list has none.
	header     header
	isInHeader bool
	// otherNode is the node of the latest row that is not this host's.
	otherNode  string
	hasOwnNode bool
	// stoppedRows are added last, so that a running pod gets an address that both list.
	stoppedRows []locatedRow
	// remoteAddresses holds the addresses of the running pods of other nodes.
	remoteAddresses map[netip.Addr]bool
}

type locatedRow struct {
	row
	location string
}

// ReadList reads lines that each hold an address and an optional ID, or a table
// with a header. docs/migration.md describes both.
func (input *Input) ReadList(name string, source io.Reader, options ListOptions) error {
	limited := &io.LimitedReader{R: source, N: MaxListBytes + 1}
	lines := bufio.NewScanner(limited)
	lines.Buffer(nil, maxLineBytes)
	lines.Split(splitLines)
	reader := listReader{ListOptions: options, input: input, isInHeader: true, remoteAddresses: map[netip.Addr]bool{}}
	lineNumber := 1
	for ; lines.Scan(); lineNumber++ {
		line := strings.TrimPrefix(lines.Text(), "\ufeff")
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return fmt.Errorf("%s:%d is not UTF-8 text; save the list with the UTF-8 encoding", name, lineNumber)
		}
		if trimmed := strings.TrimSpace(line); strings.Trim(trimmed, ",;\t \"|+-=:`") != "" && trimmed[0] != '#' {
			reader.readLine(fmt.Sprintf("%s:%d", name, lineNumber), line)
		}
		if err := reader.checkLimits(); err != nil {
			return fmt.Errorf("%s %w; nothing was imported", name, err)
		}
	}
	reader.addStoppedRows()
	switch {
	case errors.Is(lines.Err(), bufio.ErrTooLong):
		return fmt.Errorf("%s:%d is longer than the limit of %d bytes; expected one allocation on each line", name, lineNumber, maxLineBytes)
	case limited.N == 0:
		return fmt.Errorf("%s is larger than the limit of %d bytes", name, MaxListBytes)
	case reader.otherNode != "" && !reader.hasOwnNode:
		input.Skipped = append(input.Skipped, Problem{name, fmt.Sprintf(
			"it lists other nodes, such as %q, but not %q; pass this host's name as --node", reader.otherNode, options.NodeName)})
	}
	return lines.Err()
}

// splitLines is bufio.ScanLines, with a carriage return alone as a line ending too.
func splitLines(data []byte, isAtEnd bool) (advance int, line []byte, err error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, isAtEnd)
}

func (r *listReader) checkLimits() error {
	switch input := r.input; {
	case len(input.Entries)+len(r.stoppedRows) > maxEntryCount:
		return fmt.Errorf("exceeds the limit of %d allocations of one host", maxEntryCount)
	case len(input.Failures) > maxProblemCount:
		return fmt.Errorf("has over %d invalid lines, starting with %s: %s", maxProblemCount, input.Failures[0].Location, input.Failures[0].Message)
	case r.header.lineCount > maxProblemCount:
		return fmt.Errorf("has no address in its first %d lines; expected ADDRESS ID on each line", maxProblemCount)
	}
	return nil
}

func (r *listReader) readLine(location, line string) {
	parsed, err := r.header.parseRow(line)
	if r.isInHeader = r.isInHeader && len(parsed.addresses) == 0 && (!parsed.hasNoAddress || parsed.id == "") && !addressFragment.MatchString(line); r.isInHeader {
		r.header.readLine(line)
		r.input.addSkipped(location, fmt.Sprintf("%.100q has no address, and is taken for a header", strings.TrimSpace(line)))
		return
	}
	if parsed.node != "" && !isSameNode(parsed.node, r.NodeName) {
		if r.otherNode = parsed.node; parsed.isLive() && len(parsed.addresses) > 0 {
			r.remoteAddresses[parsed.addresses[0]] = true
		}
		return
	}
	r.hasOwnNode = r.hasOwnNode || parsed.node != ""
	switch {
	case err != nil:
		r.input.addFailure(location, fmt.Errorf("%.100q %w", strings.TrimSpace(line), err))
	case parsed.hasNoAddress:
		if parsed.id != "" {
			r.input.addSkipped(location, fmt.Sprintf("%.100q has no address", parsed.id))
		}
	case parsed.node != "" && r.explainEnd(parsed) != "":
		r.input.EndedCount++
		r.input.addSkipped(location, fmt.Sprintf("%.100q has ended (%s)", parsed.id, r.explainEnd(parsed)))
	case parsed.node != "" && slices.Contains(r.HostAddresses, parsed.addresses[0]):
		r.input.addSkipped(location, fmt.Sprintf("%.100q uses the host's own address", parsed.id))
	case parsed.node != "" && !parsed.isRunning():
		r.stoppedRows = append(r.stoppedRows, locatedRow{parsed, location})
	default:
		r.addEntries(location, parsed)
	}
}

func (r row) isRunning() bool { return r.status == "" || strings.EqualFold(r.status, "Running") }

// isLive reports whether the row alone shows that the pod still has its address.
func (r row) isLive() bool {
	return r.isRunning() || liveStatus.MatchString(r.status) || !strings.HasPrefix(cmp.Or(r.ready, "0/"), "0/")
}

// hasEnded reports whether the row alone shows that the pod has released its address. Error and
// CrashLoopBackOff are also a live pod's status, and so is Completed if its containers are restarted.
func (r row) hasEnded() bool {
	switch strings.ToLower(r.status) {
	case "succeeded", "failed", "evicted":
		return true
	case "completed":
		return cmp.Or(r.restarts, "0") == "0" && strings.HasPrefix(cmp.Or(r.ready, "0/"), "0/")
	default:
		return false
	}
}

func showsEveryAddress(kernel api.ImportScan) bool {
	return kernel.IsComplete && len(kernel.Sandboxes) == 0
}

// explainEnd returns why a pod of this host counts as ended, or else "".
func (r *listReader) explainEnd(pod row) string {
	isConfigured := func(address netip.Addr) bool { return slices.Contains(r.Kernel.Addresses, address) }
	switch {
	case slices.ContainsFunc(pod.addresses, isConfigured):
		return ""
	case showsEveryAddress(r.Kernel):
		return "no interface of this host has " + pod.addresses[0].String()
	case pod.hasEnded():
		return pod.status
	default:
		return ""
	}
}

func (r *listReader) addStoppedRows() {
	for _, pod := range r.stoppedRows {
		if holder, isTaken := r.input.byAddress[pod.addresses[0]]; isTaken && holder.ID != pod.id {
			r.input.addSkipped(pod.location, fmt.Sprintf("%.100q is not running (%.100s), and %.100q has its address", pod.id, pod.status, holder.ID))
		} else if r.remoteAddresses[pod.addresses[0]] && !pod.isLive() && !slices.Contains(r.Kernel.Addresses, pod.addresses[0]) {
			r.input.EndedCount++
			r.input.addSkipped(pod.location, fmt.Sprintf("%.100q is not running (%.100s), and a pod of another node has its address", pod.id, pod.status))
		} else {
			r.addEntries(pod.location, pod.row)
		}
	}
}

// addEntries derives an ID for each address that has none of its own.
func (r *listReader) addEntries(location string, parsed row) {
	for index, address := range parsed.addresses {
		id := parsed.id
		if id == "" {
			id = AnonymousIDPrefix + address.String()
		} else if index > 0 {
			id += "/" + address.String()
		}
		r.input.addEntry(Entry{Location: location, ID: id, Address: address})
	}
}

// isSameNode accepts a host name with or without its domain.
func isSameNode(left, right string) bool {
	left, right = strings.ToLower(left), strings.ToLower(right)
	return left == right || strings.HasPrefix(left, right+".") || strings.HasPrefix(right, left+".")
}
