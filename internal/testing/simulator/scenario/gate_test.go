package scenario

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/simulator"
)

var smallBlock = simulator.Options{CIDR: "10.32.0.0/27"}

func (s *script) startGateHosts() []*host {
	hosts := s.AddHosts("a", 3)
	s.Bootstrap()
	return hosts
}

// releaseConfigured starts a container on target, and releases it while it keeps its address.
func (s *script) releaseConfigured(target *host) block.Offset {
	call := target.Allocate("running").Wait()
	s.NoError(call.Err)
	target.Kernel.Configured.Add(call.Result)
	s.NoError(target.Release("running").Wait().Err)
	return call.Result
}

func TestGateKeepsAConfiguredAddressFromEveryPath(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		offset := s.releaseConfigured(hosts[0])
		for range 2 {
			s.ErrorIs(hosts[0].Leave().Wait().Err, node.ErrHasAllocations)
			for _, target := range hosts {
				s.ErrorIs(target.Claim(offset).Wait().Err, allocator.ErrAddressInUse)
				s.exhaustSpace(target)
				target.ReleaseAll()
			}
			hosts[0].Crash()
			hosts[0].Start()
			s.RunFor(promisedTimeout)
		}
		s.Len(hosts[0].Node.Gate.ListFindings(), 1)
		hosts[0].Kernel.Configured.Clear()
		s.NoError(hosts[1].Claim(offset).Wait().Err)
	})
}

func TestGatePassesNothingWhileScansFail(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		target := s.startGateHosts()[0]
		s.exhaustSpace(target)
		target.Kernel.FailsScans = true
		target.ReleaseAll()
		s.RunFor(promisedTimeout)
		s.Zero(target.AllocateMany(1))
		s.ErrorContains(target.Leave().Wait().Err, "incomplete")
		target.Kernel.FailsScans = false
		s.Equal(1, target.AllocateMany(1))
	})
}

// A scan reads the kernel, and the container then configures its address and is released.
func TestGateIgnoresAScanThatBeganBeforeTheRelease(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		target := s.startGateHosts()[0]
		offset := target.Allocate("running").Wait().Result
		s.exhaustSpace(target)
		target.Kernel.ScanDuration = 200 * time.Millisecond
		target.Node.Allocator.Quarantine.AwaitScan(func() {})
		s.RunFor(100 * time.Millisecond)
		target.Kernel.Configured.Add(offset)
		target.Release("running")
		s.Zero(target.AllocateMany(1))
	})
}

func TestGateClaimsAnAddressThatAnotherHostOwns(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		held, free := hosts[1].Allocate("held").Wait().Result, hosts[1].Allocate("free").Wait().Result
		hosts[1].Release("free").Wait()
		hosts[0].Kernel.Configured.AddMany([]block.Offset{held, free})
		s.RunFor(time.Minute + promisedTimeout)
		for _, finding := range hosts[0].Node.Gate.ListFindings() {
			s.True(finding.IsUnallocated)
			s.Equal(finding.Offset == held, finding.ClaimErr != nil, finding.ClaimErr)
		}
		s.Len(hosts[0].Node.Gate.ListFindings(), 2)
		s.exhaustSpace(hosts[1])
		s.exhaustSpace(hosts[0])
	})
}

// Addresses outlast their release, scans are slow or fail, and daemons are killed, on a full block.
func TestGateUnderRandomChurn(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		for range 600 {
			target := hosts[s.Random.IntN(len(hosts))]
			switch ids, choice := target.ListContainers(), s.Random.IntN(20); {
			case choice == 0:
				target.Crash()
				target.Start()
			case choice == 1:
				target.Kernel.FailsScans, target.Kernel.ScanDuration = s.Random.IntN(3) == 0, time.Duration(s.Random.IntN(100))*time.Millisecond
			case choice < 5:
				target.Claim(block.Offset(s.Random.IntN(int(s.Block.Size()))))
			case choice < 13 || len(ids) == 0:
				target.AllocateNext()
			default:
				allocation, _ := target.Node.Allocator.LookupID(ids[s.Random.IntN(len(ids))])
				target.Kernel.Configured.Add(allocation.Offset)
				target.Release(allocation.ID)
				s.AfterFunc(time.Duration(s.Random.IntN(3000))*time.Millisecond, func() { target.Kernel.Configured.Remove(allocation.Offset) })
			}
			s.RunFor(time.Duration(s.Random.IntN(100)) * time.Millisecond)
		}
		s.RunFor(simulator.ReplyTimeout)
		for _, target := range hosts {
			target.Kernel.FailsScans = false
			// A crash loses replies, and their runtimes then send a release.
			allocations, _ := target.Node.Allocator.ListAllocations()
			for _, allocation := range allocations {
				if !slices.Contains(target.ListContainers(), allocation.ID) {
					target.Release(allocation.ID)
				}
			}
		}
		s.RunFor(2 * time.Minute)
		s.requireRecovery()
	})
}

func TestGateKeepsAnAddressThatItsRecordedNamespaceHides(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		target := s.startGateHosts()[0]
		const offset = 9
		s.NoError(target.ClaimInNamespace("static", offset, 100).Wait().Err)
		target.Kernel.Hidden.Add(offset)
		s.NoError(target.Release("static").Wait().Err)
		s.Error(target.ClaimInNamespace("other", offset, 200).Wait().Err)
		s.exhaustSpace(target)
		target.Kernel.Hidden.Clear()
		s.NoError(target.ClaimInNamespace("other", offset, 200).Wait().Err)
	})
}

// A host that hears from no peer refuses before a scan counts as overdue.
func TestGateIsNamedInEveryRefusalThatAScanCauses(t *testing.T) {
	for name, kernel := range map[string]struct {
		scanDuration             time.Duration
		failsScans, isConfigured bool
	}{
		"stalled":                            {scanDuration: time.Hour},
		"stalled after it found the address": {scanDuration: time.Hour, isConfigured: true},
		"slow":                               {scanDuration: 700 * time.Millisecond},
		"failing":                            {failsScans: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, smallBlock, func(s *script) {
				hosts := s.startGateHosts()
				target := hosts[0]
				const offset = 9
				s.NoError(target.ClaimInNamespace("static", offset, 100).Wait().Err)
				s.exhaustSpace(target)
				for _, peer := range hosts[1:] {
					peer.Crash()
				}
				if kernel.isConfigured {
					target.Kernel.Configured.Add(offset)
					s.NoError(target.Release("static").Wait().Err)
				}
				s.RunFor(5 * time.Second)
				target.Kernel = simulator.Kernel{ScanDuration: kernel.scanDuration, FailsScans: kernel.failsScans}
				target.Node.Allocator.Quarantine.AwaitScan(func() {})
				s.RunFor(time.Millisecond)
				s.NoError(target.Release("static").Wait().Err)
				s.ErrorContains(target.AllocateNext().Wait().Err, "wait for the scan")
			})
		})
	}
}

func TestGateNamesAStalledScan(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		target := s.startGateHosts()[0]
		s.exhaustSpace(target)
		target.Kernel.ScanDuration = time.Hour
		target.ReleaseAll()
		s.ErrorContains(target.AllocateNext().Wait().Err, "wait for the scan")
		s.ErrorIs(target.Claim(9).Wait().Err, request.ErrScanTimeout)
		s.ErrorContains(target.Node.Gate.GetScanError(), "waited for the kernel")
	})
}
