package membership

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

const (
	// acknowledgementDelay is how long a relay holds acknowledgements that complete no majority.
	acknowledgementDelay = 10 * time.Millisecond
	// countRetention is how long it remembers their number, so that it does not hold a slow voter's that completes one.
	countRetention = 500 * time.Millisecond
	// surplusVoterCount voters more than a majority get a request that needs only a majority. The
	// others get it unless that majority and a spare voter have acknowledged it within majorityTimeout.
	surplusVoterCount = 2
	majorityTimeout   = 100 * time.Millisecond
)

// writeRelay passes a request on to the other voters, and returns their acknowledgements to its sender in few messages.
type writeRelay struct {
	*process

	held map[relayedRequest]*heldAcknowledgements
	// unansweredCounts holds the number of requests that each voter has been sent since its last acknowledgement.
	unansweredCounts map[hostid.Node]int
	// acknowledged holds the voters that have stored each request that not all of them have been sent.
	acknowledged map[relayedRequest]paxos.NodeSet
}

type relayedRequest struct {
	header     header
	sender     hostid.Node
	firstToken uint64
}

type heldAcknowledgements struct {
	unsent        []writeAcknowledgement
	receivedCount int
}

func (r *writeRelay) relayRequest(request writeRequest, newest *epoch.Epoch) {
	voters, ownIndex := newest.Voters.ListNodes(), newest.Voters.Index(r.self.Node)
	others, targetCount := slices.Concat(voters[:ownIndex], voters[ownIndex+1:]), len(voters)/2+surplusVoterCount
	needsEveryVoter := !request.NeedsOnlyMajority || targetCount >= len(others) || len(request.Writes) == 0
	request.NeedsRelay, request.NeedsOnlyMajority = false, false
	if needsEveryVoter {
		r.sendRequest(others, request)
		return
	}
	// Each relay starts after its own index, which spreads the load.
	others = slices.Concat(others[ownIndex:], others[:ownIndex])
	slices.SortStableFunc(others, func(first, second hostid.Node) int {
		return cmp.Compare(r.unansweredCounts[first], r.unansweredCounts[second])
	})
	r.sendRequest(others[:targetCount], request)
	key := relayedRequest{request.Header, request.Sender.Node, request.Writes[0].Token}
	r.acknowledged[key] = paxos.NodeSet{r.self.Node: true}
	r.environment.AfterFunc(majorityTimeout, func() {
		if r.isRunning() && !newest.Voters.HasSpareVoter(r.acknowledged[key]) {
			r.countEvent("write_relayed_to_all")
			r.sendRequest(others[targetCount:], request)
		}
		delete(r.acknowledged, key)
	})
}

func (r *writeRelay) sendRequest(voters []hostid.Node, request writeRequest) {
	for _, node := range voters {
		r.unansweredCounts[node]++
		r.network.Send(node, messaging.KindWriteRequest, request)
	}
}

func (r *writeRelay) recordAcknowledgement(message *writeAcknowledgement) {
	delete(r.unansweredCounts, message.Voter)
	if len(message.Tokens) == 0 {
		return
	}
	if voters := r.acknowledged[relayedRequest{message.Header, message.Sender, message.Tokens[0]}]; voters != nil {
		voters[message.Voter] = true
	}
}

func (r *writeRelay) relayAcknowledgement(message writeAcknowledgement, newest *epoch.Epoch) {
	if len(message.Tokens) == 0 || !r.replica.Supports(replica.FeatureUnicastRounds) {
		r.network.Send(message.Sender, messaging.KindWriteAcknowledgement, message)
		return
	}
	request := relayedRequest{message.Header, message.Sender, message.Tokens[0]}
	held := r.held[request]
	if held == nil {
		held = new(heldAcknowledgements)
		r.held[request] = held
		r.environment.AfterFunc(countRetention, func() { delete(r.held, request) })
	}
	held.unsent, held.receivedCount = append(held.unsent, message), held.receivedCount+1
	// This voter has sent its own acknowledgement directly.
	if held.receivedCount == len(newest.Voters)/2 {
		r.sendHeld(held)
	} else if len(held.unsent) == 1 {
		r.environment.AfterFunc(acknowledgementDelay, func() { r.sendHeld(held) })
	}
}

func (r *writeRelay) sendHeld(held *heldAcknowledgements) {
	if len(held.unsent) > 0 {
		message := held.unsent[0]
		message.Others, held.unsent = held.unsent[1:], nil
		r.network.Send(message.Sender, messaging.KindWriteAcknowledgement, message)
	}
}
