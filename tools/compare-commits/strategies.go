package main

import (
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	fileSize, blockSize, recordSize = 256 << 10, 4096, 128
	hedgeDelay                      = 2 * time.Millisecond
)

var strategies = map[string]func(directory string) *committer{
	"no-sync": func(string) *committer { return &committer{idleLanes: []func(){func() {}}} },
	// direct-no-flush is not durable. It separates the write's share from the flush's.
	"direct-no-flush": func(directory string) *committer {
		return &committer{idleLanes: []func(){newRegion(directory, unix.O_DIRECT).writeRecord}}
	},
	"plain":       func(directory string) *committer { return &committer{idleLanes: newLanes(directory, 1, 0)} },
	"direct":      func(directory string) *committer { return &committer{idleLanes: newLanes(directory, 1, unix.O_DIRECT)} },
	"overlapping": func(directory string) *committer { return &committer{idleLanes: newLanes(directory, 8, unix.O_DIRECT)} },
	"hedged": func(directory string) *committer {
		return &committer{idleLanes: newLanes(directory, 4, unix.O_DIRECT), overlapDelay: hedgeDelay, isHedged: true}
	},
	"spinning": func(directory string) *committer {
		return &committer{idleLanes: newLanes(directory, 1, 0), isSpinning: true}
	},
	"diagnose": newDiagnosingCommitter,
}

func listStrategyNames() []string { return slices.Sorted(maps.Keys(strategies)) }

// region is a file of durable zeros that records overwrite in turn.
type region struct {
	file   *os.File
	record []byte
	offset int64
}

func newRegion(directory string, flags int) *region {
	created, err := os.CreateTemp(directory, "region-")
	exitOnError(err)
	defer created.Close()
	defer os.Remove(created.Name())
	_, err = created.Write(make([]byte, fileSize))
	exitOnError(err)
	exitOnError(created.Sync())
	file, err := os.OpenFile(created.Name(), os.O_RDWR|unix.O_NOATIME|flags, 0)
	exitOnError(err)
	record, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	exitOnError(err)
	if flags&unix.O_DIRECT == 0 {
		record = record[:recordSize]
	}
	return &region{file: file, record: record}
}

func (r *region) writeRecord() {
	r.offset = (r.offset + recordSize) % fileSize
	r.record[0]++
	_, err := r.file.WriteAt(r.record, r.offset-r.offset%int64(len(r.record)))
	exitOnError(err)
}

func (r *region) readRecord() {
	_, err := r.file.ReadAt(r.record, 0)
	exitOnError(err)
}

func (r *region) syncData() { exitOnError(unix.Fdatasync(int(r.file.Fd()))) }

func (r *region) commitRecord() {
	r.writeRecord()
	r.syncData()
}

func newLanes(directory string, count, flags int) (lanes []func()) {
	for range count {
		lanes = append(lanes, newRegion(directory, flags).commitRecord)
	}
	return lanes
}

// stall describes a commit that took over twice hedgeDelay, and the probes of other
// files that began after hedgeDelay. Times are microseconds since the commit's start.
type stall struct {
	StartTime, WriteEnd, SyncEnd                          int64
	ProbeStart, ProbeReadEnd, ProbeWriteEnd, ProbeSyncEnd int64
}

func newDiagnosingCommitter(directory string) *committer {
	primary, read, written := newRegion(directory, unix.O_DIRECT), newRegion(directory, unix.O_DIRECT), newRegion(directory, unix.O_DIRECT)
	result := &committer{}
	result.idleLanes = []func(){func() {
		start := time.Now()
		getElapsed := func() int64 { return time.Since(start).Microseconds() }
		record := stall{StartTime: start.UnixMicro()}
		var probes sync.WaitGroup
		probes.Add(1)
		timer := time.AfterFunc(hedgeDelay, func() {
			defer probes.Done()
			record.ProbeStart = getElapsed()
			probes.Go(func() {
				read.readRecord()
				record.ProbeReadEnd = getElapsed()
			})
			written.writeRecord()
			record.ProbeWriteEnd = getElapsed()
			written.syncData()
			record.ProbeSyncEnd = getElapsed()
		})
		primary.writeRecord()
		record.WriteEnd = getElapsed()
		primary.syncData()
		record.SyncEnd = getElapsed()
		if !timer.Stop() {
			probes.Wait()
		}
		if record.SyncEnd > 2*hedgeDelay.Microseconds() {
			result.mutex.Lock()
			defer result.mutex.Unlock()
			result.stalls = append(result.stalls, record)
		}
	}}
	return result
}
