package checker

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const originUnixSeconds = 1_800_000_000

// historyBuilder writes the history of hosts "x" (site a) and "y" (site a),
// which own the lower and the upper half of 10.0.0.0/24. Times are in seconds,
// and addresses are given by their last octet.
type historyBuilder struct {
	run         history.Run
	records     []history.Record
	listings    map[string][]localapi.Allocation
	digests     map[string]string
	finalRanges []localapi.Range
}

func newHistoryBuilder(names ...string) *historyBuilder {
	b := &historyBuilder{listings: map[string][]localapi.Allocation{}, digests: map[string]string{}, finalRanges: buildRing(127)}
	b.run = history.Run{Trace: trace.Header{CIDR: netip.MustParsePrefix("10.0.0.0/24")}, MachineCount: 1, Origin: time.Unix(originUnixSeconds, 0)}
	b.addRecord(history.Begin, "", -2, history.Detail{Run: &b.run})
	for _, name := range names {
		b.run.Trace.Hosts = append(b.run.Trace.Hosts, trace.Host{Name: name, Site: "a"})
		b.digests[name] = "final"
		b.addServing(name, -1)
	}
	return b
}

func buildAddress(octet byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, octet}) }

func buildRing(lastOfX byte) []localapi.Range {
	return []localapi.Range{
		{First: buildAddress(0), Last: buildAddress(lastOfX), Owner: "id-x"},
		{First: buildAddress(lastOfX + 1), Last: buildAddress(255), Owner: "id-y"},
	}
}

func toOffset(seconds float64) history.Microseconds { return history.Microseconds(seconds * 1e6) }

// addRecord returns a pointer that is valid until the next record is added.
func (b *historyBuilder) addRecord(op trace.Op, host string, at float64, detail history.Detail) *history.Record {
	b.records = append(b.records, history.Record{Op: op, Host: host, At: toOffset(at), Duration: history.Millisecond, Detail: &detail})
	return &b.records[len(b.records)-1]
}

func (b *historyBuilder) addFault(op trace.Op, host string, at float64) {
	b.addRecord(op, host, at, history.Detail{})
}

func (b *historyBuilder) addServing(host string, at float64) {
	b.addRecord(history.Serving, host, at, history.Detail{Status: localapi.Status{State: "serving", HostID: "id-" + host}})
}

func (b *historyBuilder) addRequest(op trace.Op, host, container string, at float64, outcome localapi.Outcome) *history.Record {
	record := b.addRecord(op, host, at, history.Detail{})
	record.Container, record.Outcome = container, outcome
	return record
}

func (b *historyBuilder) addAllocation(host, container string, at float64, octet byte) *history.Record {
	record := b.addRequest(trace.Allocate, host, container, at, localapi.OK)
	record.Address = buildAddress(octet)
	return record
}

func (b *historyBuilder) addHolding(host, container string, from, until float64, octet byte) {
	b.addAllocation(host, container, from, octet)
	b.addRequest(trace.Release, host, container, until, localapi.OK)
}

func (b *historyBuilder) addToFinalListing(host, container string, octet byte) {
	b.listings[host] = append(b.listings[host], localapi.Allocation{ID: container, Address: buildAddress(octet)})
}

func (b *historyBuilder) addSample(host string, at float64, freeCount int, grantCount int64) {
	b.addRecord(history.Sample, host, at, history.Detail{Status: localapi.Status{State: "serving", FreeCount: freeCount}, GrantCount: grantCount})
}

func (b *historyBuilder) addDigest(host string, at float64, digest string) {
	b.addRecord(history.Digest, host, at, history.Detail{Status: localapi.Status{RingDigest: digest}})
}

func (b *historyBuilder) addRing(host string, at float64, ranges []localapi.Range) *history.Record {
	return b.addRecord(history.Ring, host, at, history.Detail{Ranges: ranges, RingHash: fmt.Sprint(ranges)})
}

func (b *historyBuilder) addSplit(from, until float64, isOneWay bool) {
	b.addRecord(trace.Partition, "", from, history.Detail{Groups: [][]string{{"y"}, {"x"}}, OneWay: isOneWay})
	b.addFault(trace.Heal, "", until)
}

// addArrival adds a ring record that took from first until last to reach every host.
func (b *historyBuilder) addArrival(first, last float64) {
	b.addRecord(history.Propagation, "", 99, history.Detail{Arrivals: []history.Arrival{{First: toOffset(first), Last: toOffset(last)}}})
}

// addRefusal makes x refuse at 10 s, between two samples of y.
func (b *historyBuilder) addRefusal(freeCount int, grantCount int64) {
	b.addSample("y", 7, freeCount, 0)
	b.addRequest(trace.Allocate, "x", "refused", 10, localapi.NoSpace)
	b.addSample("y", 11, freeCount, grantCount)
}

// addFinalState ends the run at 100 s.
func (b *historyBuilder) addFinalState() {
	b.addFault(history.Settle, "", 100)
	for host, digest := range b.digests {
		b.addDigest(host, 101, digest)
		b.addRecord(history.Listing, host, 140, history.Detail{Allocations: b.listings[host]})
		b.addRing(host, 140, b.finalRanges)
	}
	b.addFault(history.End, "", 141)
}

func (b *historyBuilder) writeFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := history.Create(path)
	require.NoError(t, err)
	for _, record := range b.records {
		writer.Append(record)
	}
	require.NoError(t, writer.Close())
	return path
}
