package epoch_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// history.decideRound compares each computed epoch with the one that its delta produces.
func TestDeltasReproduceRandomRoundsAndKeepTheirBase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHistory(t, rapid.IntRange(1, 30).Draw(t, "founderCount"))
		h.assignRange(0, 100, createID(1))
		for range 12 {
			poll := h.createPoll()
			for _, member := range h.Members {
				switch rapid.IntRange(0, 9).Draw(t, "behavior") {
				case 6:
					poll.Responders[member.ID] = epoch.Responder{Description: &epoch.Member{ID: member.ID, Name: fmt.Sprint(h.Number)}}
				case 7:
					poll.Evidence[member.ID] = true
				case 8, 9:
					delete(poll.Responders, member.ID)
				}
			}
			for _, node := range rapid.SliceOfN(rapid.Uint64Range(1, 60), 0, 4).Draw(t, "joiners") {
				id := hostid.ID{Domain: ownDomain, Epoch: h.Number, Node: hostid.Node(node)}
				poll.Responders[id] = epoch.Responder{Description: createMember(id)}
			}
			base, encodedBase := h.Epoch, codec.Encode(h.Epoch)
			h.decideRound(poll)
			require.Equal(t, encodedBase, codec.Encode(base))
		}
	})
}

func TestDeltaSizeIsIndependentOfTableSize(t *testing.T) {
	h := newHistory(t, 10000)
	require.Less(t, len(codec.Encode(h.ComputeDelta(h.ComputeNext(h.createPoll())))), 20)
	require.Less(t, len(codec.Encode(h.ComputeDelta(h.ComputeNext(h.createPoll(createID(5000)))))), 30)
}

func TestDeltaOfAnotherBaseIsRefused(t *testing.T) {
	h := newHistory(t, 30)
	delta := h.ComputeDelta(h.ComputeNext(h.createPoll(createID(25))))
	_, err := newHistory(t, 31).ApplyDelta(delta, blockSize)
	require.ErrorIs(t, err, epoch.ErrChecksumMismatch)
}

func TestMalformedDeltaIsRefused(t *testing.T) {
	type members = []*epoch.Member
	outside := createRecord(0, blockSize+1, ring.Version{Generation: 1}, createID(1), createID(1))
	for expected, delta := range map[string]epoch.Delta{
		"transition index 3":          {Transitions: []epoch.Transition{{Index: 3}}},
		"State(7)":                    {Transitions: []epoch.Transition{{State: 7}}},
		"interval [2, 1]":             {Transitions: []epoch.Transition{{State: epoch.Fenced, LastAnswered: 2, LastEligible: 1}}},
		"removed index 1":             {Removed: []uint32{1, 1}},
		"removed index 3":             {Removed: []uint32{3}},
		"null":                        {Added: members{nil}},
		"already in the table":        {Added: members{createMember(createID(2))}},
		"not sorted":                  {Added: members{createMember(createID(9)), createMember(createID(8))}},
		"another domain":              {Added: members{createMember(createForeignID(2, 9))}},
		"exceeds 1024 bytes":          {Added: members{{ID: createID(9), Name: string(make([]byte, 1025))}}},
		"is duplicated or has a zero": {Voters: epoch.Voters{createID(1), createID(1)}},
		"outside a block":             {Records: ring.Records{outside}},
	} {
		delta.Domain, delta.Number = ownDomain, 2
		_, err := newHistory(t, 3).ApplyDelta(&delta, blockSize)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzApplyDelta(f *testing.F) {
	h := newHistory(f, 5)
	h.fenceMembers(createID(5))
	poll := h.createPoll(createID(4))
	poll.Admissions = []epoch.Admission{{Member: createMember(hostid.ID{Domain: ownDomain, Epoch: 2, Node: 3}), Epoch: 2}}
	f.Add(codec.Encode(h.ComputeDelta(h.ComputeNext(poll))))
	f.Add(codec.Encode(h.ComputeDelta(h.ComputeNext(h.createPoll()))))
	f.Fuzz(func(t *testing.T, data []byte) {
		var delta epoch.Delta
		if codec.Decode(data, &delta) != nil {
			return
		}
		if next, err := h.ApplyDelta(&delta, blockSize); err == nil {
			require.NoError(t, next.Validate(blockSize))
		}
	})
}

// BenchmarkApplyDelta applies the suspension of one member.
func BenchmarkApplyDelta(b *testing.B) {
	for _, memberCount := range []int{900, 10000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			h := newHistory(b, memberCount)
			delta := h.ComputeDelta(h.ComputeNext(h.createPoll(createID(500))))
			for b.Loop() {
				if _, err := h.ApplyDelta(delta, blockSize); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(codec.Encode(delta))), "delta-B")
			b.ReportMetric(float64(len(codec.Encode(h.Epoch))), "epoch-B")
		})
	}
}
