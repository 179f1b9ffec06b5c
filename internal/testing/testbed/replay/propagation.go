package replay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/history"
)

const (
	// ringChangeMessage is the message of the daemon's debug log line for a merge.
	ringChangeMessage = "the ring changed"
	droppedLinesText  = "log lines because the log destination is too slow"
	arrivalBatchSize  = 1000
)

// ringChange is one record that entered one host's ring.
type ringChange struct {
	at         history.Microseconds
	first, end uint32
	version    uint64
}

// recordArrivals records when each ring record of the measured phase reached the
// first local host, and the last of those that had no fault.
func (d *Driver) recordArrivals() {
	var all []ringChange
	var steadyHosts [][]ringChange
	for _, host := range d.listHosts() {
		if host.hasHadFault.Load() {
			continue
		}
		changes, err := d.readRingChanges(host.daemon.Load().LogPath)
		if err != nil {
			d.config.Logf("the records of host %q are not timed: %v", host.name, err)
			continue
		}
		all, steadyHosts = append(all, changes...), append(steadyHosts, changes)
	}
	arrivals := listArrivals(all, steadyHosts, d.clock.now())
	// A record that is in transit when the logs are read has no arrival time yet.
	measureFrom, end := history.FromTraceTime(d.header.MeasureFrom), history.FromTraceTime(d.header.End)
	arrivals = slices.DeleteFunc(arrivals, func(arrival history.Arrival) bool { return arrival.First < measureFrom || arrival.First > end })
	for batch := range slices.Chunk(arrivals, arrivalBatchSize) {
		d.writer.Append(history.Record{Op: history.Propagation, At: d.clock.now(), Detail: &history.Detail{Arrivals: batch}})
	}
}

// listArrivals returns one arrival per distinct record of all. hosts holds each
// host's changes in order of time. A record that some host lacks arrives at now.
func listArrivals(all []ringChange, hosts [][]ringChange, now history.Microseconds) []history.Arrival {
	slices.SortFunc(all, func(a, b ringChange) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.version, b.version), cmp.Compare(a.at, b.at))
	})
	records := slices.CompactFunc(all, func(a, b ringChange) bool { return a.first == b.first && a.version == b.version })
	arrivals := make([]history.Arrival, len(records))
	for index, record := range records {
		arrivals[index] = history.Arrival{Offset: record.first, Version: record.version, First: record.at, Last: record.at}
	}
	for _, changes := range hosts {
		arrivalTimes := slices.Repeat([]history.Microseconds{now}, len(records))
		for _, change := range changes {
			index, _ := slices.BinarySearchFunc(records, change.first, func(record ringChange, first uint32) int { return cmp.Compare(record.first, first) })
			for ; index < len(records) && records[index].first < change.end; index++ {
				if records[index].version <= change.version {
					arrivalTimes[index] = min(arrivalTimes[index], change.at)
				}
			}
		}
		for index, at := range arrivalTimes {
			arrivals[index].Last = max(arrivals[index].Last, at)
		}
	}
	return arrivals
}

// readRingChanges parses a daemon's JSON log. Its times are on the wall clock.
func (d *Driver) readRingChanges(logPath string) (changes []ringChange, err error) {
	log, err := os.ReadFile(logPath)
	if err != nil {
		return nil, err
	}
	if bytes.Contains(log, []byte(droppedLinesText)) {
		return nil, fmt.Errorf("%s is incomplete", logPath)
	}
	origin := time.Now().Add(-d.clock.now().Duration())
	for line := range bytes.Lines(log) {
		var entry struct {
			Time time.Time `json:"time"`
			// Each of Records is the first offset, the end offset, the generation and the counter.
			Records [][4]uint32 `json:"records"`
		}
		if !bytes.Contains(line, []byte(ringChangeMessage)) || json.Unmarshal(line, &entry) != nil {
			continue
		}
		for _, record := range entry.Records {
			changes = append(changes, ringChange{history.ToMicroseconds(entry.Time.Sub(origin)), record[0], record[1], uint64(record[2])<<32 | uint64(record[3])})
		}
	}
	return changes, nil
}
