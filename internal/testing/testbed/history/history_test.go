package history

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/trace"
)

func TestTruncatedFileYieldsItsCompleteRecords(t *testing.T) {
	const requestCount = 20_000
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "plain"), filepath.Join(directory, "compressed.zst")}
	writer, err := Create(paths...)
	require.NoError(t, err)
	writer.Append(Record{Op: Begin, Detail: &Detail{Run: &Run{}}})
	for index := range requestCount {
		writer.Append(Record{Op: trace.Allocate, Container: strconv.Itoa(index)})
	}
	require.NoError(t, writer.Close())

	countRequests := func(path string) (count int) {
		require.NoError(t, ReadFile(path, func(record Record) error {
			if record.Op == trace.Allocate {
				require.Equal(t, strconv.Itoa(count), record.Container)
				count++
			}
			return nil
		}))
		return count
	}
	for _, path := range paths {
		require.Equal(t, requestCount, countRequests(path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, info.Size()/2))
		require.InDelta(t, requestCount/2, countRequests(path), requestCount/4)
	}
}
