package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	// plainFlushInterval bounds the records that an uncompressed file loses when
	// this process is killed.
	plainFlushInterval = 10 * time.Millisecond
	// compressedFlushInterval is longer, because small blocks compress badly.
	compressedFlushInterval = 5 * time.Second
)

// Writer encodes records in the background, so Append never waits for a disk.
type Writer struct {
	mutex   sync.Mutex
	pending []Record

	buffer      *bufio.Writer
	compressors []*zstd.Encoder
	files       []*os.File
	closing     chan struct{}
	result      chan error
}

// Create returns a Writer that writes the same records to each of paths.
func Create(paths ...string) (*Writer, error) {
	w := &Writer{closing: make(chan struct{}), result: make(chan error, 1)}
	var outputs []io.Writer
	for _, path := range paths {
		output, err := w.createOutput(path)
		if err != nil {
			return nil, errors.Join(err, w.closeOutputs())
		}
		outputs = append(outputs, output)
	}
	w.buffer = bufio.NewWriterSize(io.MultiWriter(outputs...), 256<<10)
	go func() { w.result <- w.encodeUntilClosed() }()
	return w, nil
}

func (w *Writer) createOutput(path string) (io.Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w.files = append(w.files, file)
	if !isCompressed(path) {
		return file, nil
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	w.compressors = append(w.compressors, compressor)
	return compressor, nil
}

// Append queues record. It is safe for concurrent use. Close reports write errors.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	w.pending = append(w.pending, record)
	w.mutex.Unlock()
}

func (w *Writer) encodeUntilClosed() error {
	encoder := json.NewEncoder(w.buffer)
	plainTicks, compressedTicks := time.Tick(plainFlushInterval), time.Tick(compressedFlushInterval)
	var batch []Record
	for isClosing := false; !isClosing; {
		select {
		case <-plainTicks:
		case <-w.closing:
			isClosing = true
		case <-compressedTicks:
			for _, compressor := range w.compressors {
				if err := compressor.Flush(); err != nil {
					return err
				}
			}
		}
		w.mutex.Lock()
		batch, w.pending = w.pending, batch[:0]
		w.mutex.Unlock()
		for index := range batch {
			if err := encoder.Encode(&batch[index]); err != nil {
				return err
			}
		}
		if err := w.buffer.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// Close writes the queued records and closes the files.
func (w *Writer) Close() error {
	close(w.closing)
	return errors.Join(<-w.result, w.closeOutputs())
}

func (w *Writer) closeOutputs() (err error) {
	for _, compressor := range w.compressors {
		err = errors.Join(err, compressor.Close())
	}
	for _, file := range w.files {
		err = errors.Join(err, file.Close())
	}
	return err
}
