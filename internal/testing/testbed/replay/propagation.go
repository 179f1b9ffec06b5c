package replay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"ringlet/internal/testing/testbed/history"
)

const (
	// ringChangeMessage is the message of the daemon's debug log line for a merge.
	ringChangeMessage = "the ring changed"
	recordsField      = `,"records":`
	receivedField     = `"received":true`
	droppedLinesText  = "log lines because the log destination is too slow"
	arrivalBatchSize  = 1000
	// maxLogDelay bounds the age of the log lines that a killed daemon has not yet written.
	maxLogDelay = history.Second
	// catchUpDuration is the time after a host's start or resume in which it receives the records that it has missed.
	catchUpDuration = 10 * history.Second
)

// ringChange is one record that entered one host's ring.
type ringChange struct {
	at         history.Microseconds
	first, end uint32
	version    uint64
}

// uptime is a period in which a daemon ran without a fault.
type uptime struct{ from, until history.Microseconds }

// hostChanges holds one host's changes, in order of time.
type hostChanges struct {
	changes []ringChange
	uptimes []uptime
	// authored holds the changes that did not come from a peer. Older daemons do not say, so it holds all of theirs.
	authored []ringChange
}

// findUptimeEnd returns a time until which the host ran from start on, and logged every
// change. It returns start if the host was not running then.
func (h hostChanges) findUptimeEnd(start history.Microseconds) history.Microseconds {
	for _, period := range h.uptimes {
		if period.from <= start && start < period.until {
			return max(start, period.until-maxLogDelay)
		}
	}
	return start
}

// hasKept reports whether change outlasted the host's faults, so that it must reach every host.
func (h hostChanges) hasKept(change ringChange) bool {
	return h.uptimes[len(h.uptimes)-1].until == math.MaxInt64 && h.findUptimeEnd(change.at) > change.at
}

// isCatchUp reports whether change may be much older than its line in this host's log.
func (h hostChanges) isCatchUp(change ringChange) bool {
	return slices.ContainsFunc(h.uptimes, func(period uptime) bool {
		return period.from > 0 && period.from <= change.at && change.at < period.from+catchUpDuration
	})
}

// mayHaveLostLines reports whether the daemon was stopped before at. It does not log the records that it loads from its disk.
func (h hostChanges) mayHaveLostLines(at history.Microseconds) bool { return h.uptimes[0].until < at }

// recordArrivals records when each ring record, from the start of the measured phase
// until end, reached the first local host and the last.
func (d *Driver) recordArrivals(end history.Microseconds) {
	var mutex sync.Mutex
	var hosts []hostChanges
	var untimedNames []string
	stride := max(1, d.config.TimedOffsetStride)
	d.forEachHost(func(host *hostDriver) {
		uptimes := host.listUptimes()
		if len(uptimes) == 0 {
			return
		}
		changes, authored, err := d.readRingChanges(host.daemon.Load().LogPath, stride)
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			d.config.Logf("the records of host %q are not timed: %v", host.name, err)
			untimedNames = append(untimedNames, host.name)
			return
		}
		hosts = append(hosts, hostChanges{changes, uptimes, authored})
	})
	measureFrom := history.FromTraceTime(d.header.MeasureFrom)
	arrivals := slices.DeleteFunc(listArrivals(hosts, d.clock.getElapsed()), func(arrival history.Arrival) bool {
		return arrival.First < measureFrom || arrival.First > end || arrival.Offset%stride != 0
	})
	for batch := range slices.Chunk(arrivals, arrivalBatchSize) {
		d.writer.Append(history.Record{Op: history.Propagation, At: d.clock.getElapsed(), Detail: &history.Detail{Arrivals: batch}})
	}
	d.writer.Append(history.Record{Op: history.Propagation, At: d.clock.getElapsed(), Detail: &history.Detail{Hosts: untimedNames}})
}

// listArrivals returns one arrival per distinct record. A record that a running host lacks arrives at now,
// unless its log may be incomplete. The final digests still cover that host.
func listArrivals(hosts []hostChanges, now history.Microseconds) []history.Arrival {
	firstTimes := map[history.Arrival]history.Microseconds{}
	isAuthored := map[history.Arrival]bool{}
	for _, host := range hosts {
		for _, change := range host.authored {
			isAuthored[history.Arrival{Offset: change.first, Version: change.version}] = true
		}
		for _, change := range host.changes {
			key := history.Arrival{Offset: change.first, Version: change.version}
			if at, isKnown := firstTimes[key]; (!isKnown || change.at < at) && host.hasKept(change) && (isAuthored[key] || !host.isCatchUp(change)) {
				firstTimes[key] = change.at
			}
		}
	}
	var arrivals []history.Arrival
	for arrival, at := range firstTimes {
		arrival.First, arrival.Last, arrival.IsReceived = at, at, !isAuthored[arrival]
		arrivals = append(arrivals, arrival)
	}
	slices.SortFunc(arrivals, func(a, b history.Arrival) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Version, b.Version))
	})
	for _, host := range hosts {
		arrivalTimes := slices.Repeat([]history.Microseconds{now}, len(arrivals))
		for _, change := range host.changes {
			index, _ := slices.BinarySearchFunc(arrivals, change.first, func(arrival history.Arrival, first uint32) int { return cmp.Compare(arrival.Offset, first) })
			for ; index < len(arrivals) && arrivals[index].Offset < change.end; index++ {
				if arrivals[index].Version <= change.version {
					arrivalTimes[index] = min(arrivalTimes[index], change.at)
				}
			}
		}
		for index, at := range arrivalTimes {
			if at == now && host.mayHaveLostLines(arrivals[index].First) {
				continue
			}
			arrivals[index].Last = max(arrivals[index].Last, min(at, host.findUptimeEnd(arrivals[index].First)))
		}
	}
	return arrivals
}

// readRingChanges parses a daemon's JSON log. Its times are on the wall clock.
// It omits the changes that contain no multiple of stride.
func (d *Driver) readRingChanges(logPath string, stride uint32) (changes, authored []ringChange, err error) {
	log, err := os.ReadFile(logPath)
	if err != nil {
		return nil, nil, err
	}
	if bytes.Contains(log, []byte(droppedLinesText)) {
		return nil, nil, fmt.Errorf("%s is incomplete", logPath)
	}
	origin := time.Now().Add(-d.clock.getElapsed().Duration())
	for line := range bytes.Lines(log) {
		header, list, isFound := bytes.Cut(line, []byte(recordsField))
		if !isFound || !bytes.Contains(header, []byte(ringChangeMessage)) || !bytes.HasSuffix(list, []byte("}\n")) {
			continue
		}
		var entry struct {
			Time time.Time `json:"time"`
		}
		if json.Unmarshal(slices.Concat(header, []byte("}")), &entry) == nil {
			previousCount := len(changes)
			changes = appendRingChanges(changes, list, history.ToMicroseconds(entry.Time.Sub(origin)), stride)
			if !bytes.Contains(header, []byte(receivedField)) {
				authored = append(authored, changes[previousCount:]...)
			}
		}
	}
	return changes, authored, nil
}

// appendRingChanges parses list, in which each record is "[FIRST,END,GENERATION,COUNTER]". A machine's
// logs hold up to 100 million records, for which encoding/json would need minutes.
func appendRingChanges(changes []ringChange, list []byte, at history.Microseconds, stride uint32) []ringChange {
	var fields [4]uint64
	fieldIndex := 0
	for _, character := range list {
		switch {
		case character == '[':
			fields, fieldIndex = [4]uint64{}, 0
		case character == ',':
			fieldIndex = min(fieldIndex+1, len(fields)-1)
		case '0' <= character && character <= '9':
			fields[fieldIndex] = 10*fields[fieldIndex] + uint64(character-'0')
		case character == ']' && fieldIndex == 0:
			return changes
		case character == ']':
			firstMultiple := (fields[0] + uint64(stride) - 1) / uint64(stride) * uint64(stride)
			if firstMultiple < fields[1] {
				changes = append(changes, ringChange{at, uint32(fields[0]), uint32(fields[1]), fields[2]<<32 | fields[3]})
			}
			fieldIndex = 0
		}
	}
	return changes
}
