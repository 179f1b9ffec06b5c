// Package floor is the least that a server can do for a container start: it
// reads a request, saves a record by group commit with one plain fdatasync, and
// sends a fixed reply. Its latency is the floor against which Ringlet is judged.
package floor

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Command is the subcommand of ringlet-testbed that calls Serve.
const Command = "floor-server"

const (
	// fileBytes is written and synced in advance, so that no commit changes metadata.
	fileBytes    = 1 << 20
	recordBytes  = 64
	requestBytes = 512
	replyBody    = `{"address":"192.0.2.1"}`
)

// groupLog saves fixed-size records. The first waiter writes and syncs for all.
type groupLog struct {
	file    *os.File
	content []byte

	mutex                      sync.Mutex
	synced                     sync.Cond
	isSyncing                  bool
	appendedCount, syncedCount int64
	err                        error
}

func createLog(path string) (*groupLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	log := &groupLog{file: file, content: bytes.Repeat([]byte{1}, fileBytes)}
	log.synced.L = &log.mutex
	// One write per page keeps the kernel from using large folios, which a commit would rewrite whole.
	page := make([]byte, os.Getpagesize())
	for offset := 0; offset < fileBytes && err == nil; offset += len(page) {
		_, err = file.Write(page)
	}
	return log, cmp.Or(err, file.Sync())
}

// commitRecord returns once one more record is durable.
func (l *groupLog) commitRecord() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendedCount++
	for sequence := l.appendedCount; l.syncedCount < sequence && l.err == nil; {
		if l.isSyncing {
			l.synced.Wait()
			continue
		}
		l.isSyncing = true
		first, end := l.syncedCount, l.appendedCount
		l.mutex.Unlock()
		_, err := l.file.WriteAt(l.content[:(end-first)*recordBytes], first*recordBytes%(fileBytes/2))
		err = cmp.Or(err, unix.Fdatasync(int(l.file.Fd())))
		l.mutex.Lock()
		l.isSyncing, l.syncedCount, l.err = false, end, err
		l.synced.Broadcast()
	}
	return l.err
}

// Serve answers the HTTP requests on listener, which must have no body, until
// the listener fails. If logPath is empty it saves nothing.
func Serve(listener net.Listener, logPath string) error {
	commit := func() error { return nil }
	if logPath != "" {
		log, err := createLog(logPath)
		if err != nil {
			return err
		}
		defer log.file.Close()
		commit = log.commitRecord
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return err
		}
		go serveConnection(connection, commit)
	}
}

// serveConnection expects each request in one read, as a Unix socket delivers a small write.
func serveConnection(connection net.Conn, commit func() error) {
	defer connection.Close()
	reply := fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(replyBody), replyBody)
	request := make([]byte, requestBytes)
	for {
		if _, err := connection.Read(request); err != nil || commit() != nil {
			return
		}
		if _, err := connection.Write(reply); err != nil {
			return
		}
	}
}
