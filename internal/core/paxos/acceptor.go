package paxos

// Acceptor is one host's vote in one instance. After Prepare, a copy of it is
// the reply to the proposer.
type Acceptor struct {
	Promised Ballot `cbor:"1,keyasint"`
	Accepted Ballot `cbor:"2,keyasint"`
	Value    []byte `cbor:"3,keyasint,omitempty"`
}

// Prepare promises to accept no ballot lower than ballot.
func (a *Acceptor) Prepare(ballot Ballot) { a.Promised = Max(a.Promised, ballot) }

// Accept stores value and returns true, unless a higher ballot was promised.
func (a *Acceptor) Accept(ballot Ballot, value []byte) bool {
	if ballot.Compare(a.Promised) < 0 {
		return false
	}
	*a = Acceptor{Promised: ballot, Accepted: ballot, Value: value}
	return true
}
