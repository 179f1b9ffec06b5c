package scan

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/gate"
)

// At most once per guestSampleInterval, and for each command, a scan also probes up to guestSampleSize allocated addresses.
const (
	guestSampleInterval = 30 * time.Second
	guestSampleSize     = 256
)

// A guest whose virtual processor stalls still appears to read its probes. So one that answers
// for no address must be silent for minGuestSilence, and in minSilentScanCount scans.
const (
	minGuestSilence    = 20 * time.Second
	minSilentScanCount = 4
)

// guestSilence describes the scans since a guest's last answer for an address.
type guestSilence struct {
	startTime time.Time
	scanCount int
}

// guestTap is what the scans have shown about the guest of one tap interface.
type guestTap struct {
	// answered holds the addresses that the guest has answered for. One leaves only if a scan finds
	// it on an interface, or if it is gated and recordSilence removes it.
	answered block.Set
	// silenceByOffset has the gated addresses of answered that the latest scans have missed.
	silenceByOffset map[block.Offset]guestSilence
	// candidates is nil while the guest reads its probes. It holds the other addresses that the guest may have:
	// those that were assigned when a scan first found it in this pause, and that no scan has found since.
	candidates *block.Set
	// latest is the result of the latest probes.
	latest netns.Guest
}

// guestProber finds the gated addresses that a virtual machine has, or may have while it is paused or busy.
type guestProber struct {
	// findAddresses is netns.Scanner.FindGuestAddresses.
	findAddresses func([]netip.Addr) (map[int]netns.Guest, error)
	taps          map[int]*guestTap
	sampledAt     time.Time
	// nextOffset is the start of the next sample.
	nextOffset block.Offset
}

func (g *guestProber) addGuestAddresses(scan *gate.Scan, ticket quarantine.Ticket, plan *block.Plan) {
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
	for _, tap := range g.taps {
		// An answer for one of its other addresses shows that a busy guest has handled the probes.
		if tap.answered.And(&unseen.Bitmap); tap.answered.Intersects(&gated.Bitmap) {
			probed.Or(&tap.answered.Bitmap)
		}
	}
	var addresses []netip.Addr
	for _, offset := range probed.ToArray() {
		addresses = append(addresses, plan.ToAddress(offset))
		if plan.IPv6Prefix.IsValid() {
			addresses = append(addresses, plan.ToIPv6Address(offset))
		}
	}
	guests, err := g.findAddresses(addresses)
	if scan.Err = cmp.Or(scan.Err, err); len(addresses) > 0 && err == nil {
		g.recordGuests(guests, &gated, unseen, plan)
	}
	markConfigured := func(offsets *block.Set, path string) {
		for _, offset := range offsets.CopyIntersection(&gated).ToArray() {
			scan.Configured[offset] = []allocator.Namespace{{Path: path}}
		}
	}
	for _, tap := range g.taps {
		unseen.AndNot(&tap.answered.Bitmap)
		markConfigured(&tap.answered, "the guest of a tap interface")
	}
	for _, tap := range g.taps {
		if tap.candidates != nil {
			tap.candidates.And(&unseen.Bitmap)
			markConfigured(tap.candidates, "possibly the paused guest of a tap interface")
		}
	}
}

// recordGuests forgets the taps that guests lacks, which are closed.
func (g *guestProber) recordGuests(guests map[int]netns.Guest, gated, unseen *block.Set, plan *block.Plan) {
	previous := g.taps
	g.taps = make(map[int]*guestTap, len(guests))
	for index, guest := range guests {
		// A tap that has never been used may stay down for good, and would gate every later release.
		if previous[index] == nil && guest.IsTapDown && guest.ReadCount == 0 && len(guest.Addresses) == 0 {
			continue
		}
		tap := cmp.Or(previous[index], &guestTap{})
		g.taps[index] = tap
		tap.recordSilence(guest, gated)
		for _, address := range guest.Addresses {
			offset, _ := plan.ToOffset(address)
			tap.answered.Add(offset)
			delete(tap.silenceByOffset, offset)
		}
		if guest.IsReading {
			tap.candidates = nil
		} else if tap.candidates == nil || (tap.latest.IsTapDown && !guest.IsTapDown) || guest.ReadCount != tap.latest.ReadCount {
			// A guest that has run since the latest probes has read them, and may have got another address.
			tap.candidates = unseen.Copy()
		}
		tap.latest = guest
	}
}

// recordSilence removes the gated addresses that guest has given up from answered. The caller then adds the guest's answers.
func (t *guestTap) recordSilence(guest netns.Guest, gated *block.Set) {
	previous := t.silenceByOffset
	t.silenceByOffset = map[block.Offset]guestSilence{}
	for _, offset := range t.answered.CopyIntersection(gated).ToArray() {
		silence := cmp.Or(previous[offset], guestSilence{startTime: time.Now()})
		if guest.IsCurrent {
			silence.scanCount++
		}
		isLong := silence.scanCount >= minSilentScanCount && time.Since(silence.startTime) >= minGuestSilence
		if guest.IsCurrent && (isLong || len(guest.Addresses) > 0) {
			t.answered.Remove(offset)
		} else if silence.scanCount > 0 {
			t.silenceByOffset[offset] = silence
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
