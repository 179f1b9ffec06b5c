package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"ringlet/internal/storage"
)

const (
	heldCount   = 600
	pageSize    = 4096
	rawFileSize = 1 << 20
)

var payload = bytes.Repeat([]byte{0x5a}, 80)

type engine struct {
	saveEntry   func(index int) error
	closeEngine func() error
}

var candidates = []struct {
	name         string
	isConcurrent bool
	openEngine   func(path string) engine
}{
	{"append+fdatasync", false, rawMethod{}.openEngine},
	{"zeroed+fdatasync", false, rawMethod{zeroChunkSize: pageSize}.openEngine},
	{"zeroed-at-once+fdatasync", false, rawMethod{zeroChunkSize: rawFileSize}.openEngine},
	{"zeroed+O_DSYNC", false, rawMethod{zeroChunkSize: pageSize, flags: unix.O_DSYNC}.openEngine},
	{"zeroed+O_DIRECT+fdatasync", false, rawMethod{zeroChunkSize: rawFileSize, flags: unix.O_DIRECT}.openEngine},
	{"zeroed+O_DIRECT+O_DSYNC", false, rawMethod{zeroChunkSize: rawFileSize, flags: unix.O_DIRECT | unix.O_DSYNC}.openEngine},
	{"ringlet", true, openStore},
	{"bbolt-update", true, func(path string) engine { return openBolt(path, (*bbolt.DB).Update) }},
	{"bbolt-batch", true, func(path string) engine { return openBolt(path, (*bbolt.DB).Batch) }},
	{"pebble", true, openPebble},
}

// rawMethod is a way to make bytes durable without any format.
type rawMethod struct {
	flags int
	// zeroChunkSize is the write size that fills the file, or 0 to append.
	zeroChunkSize int
}

func (method rawMethod) openEngine(path string) engine {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|method.flags, 0o600)
	exitOnError(err)
	aligned, err := unix.Mmap(-1, 0, rawFileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	exitOnError(err)
	for offset := 0; method.zeroChunkSize > 0 && offset < rawFileSize; offset += method.zeroChunkSize {
		_, err := file.Write(aligned[:method.zeroChunkSize])
		exitOnError(err)
	}
	exitOnError(file.Sync())
	return engine{closeEngine: file.Close, saveEntry: func(index int) error {
		data, offset := payload, index*len(payload)%(rawFileSize-pageSize)
		if method.flags&unix.O_DIRECT != 0 {
			copy(aligned[offset%pageSize:], payload)
			data, offset = aligned[:(offset%pageSize+len(payload)+pageSize-1)/pageSize*pageSize], offset-offset%pageSize
		}
		if _, err := file.WriteAt(data, int64(offset)); err != nil || method.flags&unix.O_DSYNC != 0 {
			return err
		}
		return unix.Fdatasync(int(file.Fd()))
	}}
}

func openStore(path string) engine {
	runtimeDirectory, err := os.MkdirTemp("/dev/shm", "storage-comparison-")
	exitOnError(err)
	store, _, err := storage.Open(storage.Options{DataDirectory: path, RuntimeDirectory: runtimeDirectory})
	exitOnError(err)
	go func() {
		for range store.SnapshotRequests() {
			snapshot := store.BeginSnapshot()
			for range heldCount {
				snapshot.Add(1, payload)
			}
			if err := snapshot.Commit(); !errors.Is(err, storage.ErrClosed) {
				exitOnError(err)
			}
		}
	}()
	return engine{
		saveEntry:   func(int) error { return store.Sync(store.Append(1, payload)) },
		closeEngine: func() error { return errors.Join(store.Close(), os.RemoveAll(runtimeDirectory)) },
	}
}

func encodeKey(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index%heldCount)) }

func openBolt(path string, runTransaction func(*bbolt.DB, func(*bbolt.Tx) error) error) engine {
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{NoFreelistSync: true})
	exitOnError(err)
	database.MaxBatchSize, database.MaxBatchDelay = 64, 200*time.Microsecond
	return engine{closeEngine: database.Close, saveEntry: func(index int) error {
		return runTransaction(database, func(transaction *bbolt.Tx) error {
			bucket, err := transaction.CreateBucketIfNotExists([]byte("allocations"))
			if err != nil {
				return err
			}
			return bucket.Put(encodeKey(index), payload)
		})
	}}
}

func openPebble(path string) engine {
	database, err := pebble.Open(path, &pebble.Options{})
	exitOnError(err)
	// Pebble is fastest once it reuses log files, so fill several first.
	for index := range 400_000 {
		exitOnError(database.Set(encodeKey(index), payload, pebble.NoSync))
	}
	exitOnError(database.Flush())
	return engine{closeEngine: database.Close, saveEntry: func(index int) error {
		return database.Set(encodeKey(index), payload, pebble.Sync)
	}}
}
