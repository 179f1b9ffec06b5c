package oldallocator_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	old "ringlet/internal/testing/oldallocator"
)

// nullHost is a loop whose clock advances by 10 µs per read, and a log that stores nothing.
type nullHost struct {
	env.Loop
	now      time.Duration
	sequence uint64
}

func (h *nullHost) Now() time.Duration                  { h.now += 10 * time.Microsecond; return h.now }
func (h *nullHost) Post(func())                         {}
func (h *nullHost) Append(env.EntryKind, []byte) uint64 { h.sequence++; return h.sequence }

type subject struct {
	adopt       func(block.Span)
	relinquish  func(block.Span) bool
	allocate    func(id string) error
	claim       func(id string, offset block.Offset) error
	release     func(id string)
	runScan     func()
	countSpaces func()
}

func newSubject(isOld bool) subject {
	addresses, _ := block.New(netip.MustParsePrefix("10.32.0.0/12"), netip.Addr{}, nil)
	host := &nullHost{}
	if isOld {
		a := old.New(addresses, reuseDelay, host, host)
		a.EnableGate(func(bool) {})
		a.SaveAttributes()
		a.ResumeChangeCount()
		a.SetMode(old.Open)
		a.WatchFreeCount(0, 1<<20, func() {})
		return subject{
			a.Adopt, a.Relinquish,
			func(id string) error { _, err := a.Allocate(id); return err },
			func(id string, offset block.Offset) error { _, err := a.ClaimAndPin(id, offset); return err },
			func(id string) { a.Release(id) },
			func() { a.FinishScan(a.BeginScan(), block.NewSet(), true) },
			func() { a.CopySpace(); a.Counts() },
		}
	}
	a := allocator.New(addresses, reuseDelay, host, host)
	a.EnableGate(func(bool) {})
	a.ResumeChangeCount()
	a.SetMode(allocator.Open)
	a.WatchFreeCount(0, 1<<20, func() {})
	return subject{
		a.Adopt, a.Relinquish,
		func(id string) error { _, err := a.Allocate(allocator.Request{ID: id}); return err },
		func(id string, offset block.Offset) error {
			_, err := a.Allocate(allocator.Request{ID: id, IsClaim: true, Offset: offset, IsStatic: true})
			return err
		},
		func(id string) { a.Release(id) },
		func() { a.FinishScan(a.BeginScan(), block.NewSet(), true) },
		func() { a.CopySpace(); a.Counts() },
	}
}

// BenchmarkAllocator times a host with 400 containers, in 20 ranges. "allocate" times only that call.
func BenchmarkAllocator(b *testing.B) {
	const containerCount, scanInterval = 400, 100
	ids := make([]string, containerCount)
	for index := range ids {
		ids[index] = fmt.Sprintf("cni/pods/%064d/eth0", index)
	}
	for _, workload := range []string{"allocate", "allocate-full", "churn", "churn-full", "static", "transfer", "inventory"} {
		for _, version := range []string{"old", "new"} {
			b.Run(workload+"/"+version, func(b *testing.B) {
				s, rangeSize := newSubject(version == "old"), block.Offset(32)
				if workload == "churn" || workload == "allocate" {
					rangeSize = 1 << 14
				}
				for index := range block.Offset(20) {
					s.adopt(block.NewSpan(index<<15+64, index<<15+64+rangeSize))
				}
				s.runScan()
				for _, id := range ids {
					_ = s.allocate(id)
				}
				spare, lastOffset := block.NewSpan(1000, 1016), block.Offset(19<<15+64)
				var allocationTime time.Duration
				for index := 0; b.Loop(); index++ {
					var err error
					switch workload {
					case "transfer":
						s.adopt(spare)
						s.relinquish(spare)
					case "inventory":
						s.countSpaces()
					case "static":
						err = s.claim("static", lastOffset)
						s.release("static")
						s.runScan()
					default:
						s.release(ids[index%containerCount])
						startTime := time.Now()
						err = s.allocate(ids[index%containerCount])
						allocationTime += time.Since(startTime)
						if index%scanInterval == 0 {
							s.runScan()
						}
					}
					if err != nil {
						b.Fatal(err)
					}
				}
				if workload == "allocate" || workload == "allocate-full" {
					b.ReportMetric(float64(allocationTime)/float64(b.N), "ns/op")
				}
			})
		}
	}
}
