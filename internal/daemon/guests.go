package daemon

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/gate"
)

// At most once per guestSampleInterval, and for each command, a scan also probes up to guestSampleSize allocated addresses.
const (
	guestSampleInterval = 30 * time.Second
	guestSampleSize     = 256
)

// guestProber finds the gated addresses that a virtual machine has, or may have while it is paused.
type guestProber struct {
	// findAddresses is netns.Scanner.FindGuestAddresses.
	findAddresses func([]netip.Addr) (answered []netip.Addr, pausedTaps []int, _ error)
	// candidates holds, by the index of its tap, the addresses that a paused guest may have: those that
	// were assigned when a scan first found it paused, and that no scan has found elsewhere since.
	candidates map[int]*block.Set
	sampledAt  time.Time
	// nextOffset is the start of the next sample.
	nextOffset block.Offset
}

func (g *guestProber) addGuestAddresses(scan *gate.Scan, ticket allocator.ScanTicket, plan *block.Plan) {
	var gated block.Set
	gated.AddMany(ticket.Unlocated)
	unseen := ticket.Unseen.Copy()
	for offset := range scan.Configured {
		gated.Remove(offset)
		unseen.Remove(offset)
	}
	probed := gated.Copy()
	if len(ticket.Commands) > 0 || time.Since(g.sampledAt) >= guestSampleInterval {
		probed.AddMany(g.selectSample(unseen.ToArray()))
	}
	var addresses []netip.Addr
	for _, offset := range probed.ToArray() {
		addresses = append(addresses, plan.ToAddress(offset))
	}
	answered, pausedTaps, err := g.findAddresses(addresses)
	scan.Err = cmp.Or(scan.Err, err)
	for _, address := range answered {
		offset, _ := plan.ToOffset(address)
		if unseen.Remove(offset); gated.Contains(offset) {
			scan.Configured[offset] = []allocator.Namespace{{Path: "the guest of a tap interface"}}
		}
	}
	if len(addresses) > 0 && err == nil {
		previous := g.candidates
		g.candidates = map[int]*block.Set{}
		for _, index := range pausedTaps {
			g.candidates[index] = cmp.Or(previous[index], unseen)
		}
	}
	for index, candidates := range g.candidates {
		g.candidates[index] = candidates.CopyIntersection(unseen)
		for _, offset := range g.candidates[index].CopyIntersection(&gated).ToArray() {
			scan.Configured[offset] = []allocator.Namespace{{Path: "possibly the paused guest of a tap interface"}}
		}
	}
}

// selectSample returns the next of the sorted offsets, in rotation.
func (g *guestProber) selectSample(offsets []block.Offset) (sample []block.Offset) {
	start, _ := slices.BinarySearch(offsets, g.nextOffset)
	for index := range min(len(offsets), guestSampleSize) {
		offset := offsets[(start+index)%len(offsets)]
		sample, g.nextOffset, g.sampledAt = append(sample, offset), offset+1, time.Now()
	}
	return sample
}
