package messaging

// MayUseDatagram reports whether a unicast of this kind to a member without a link tries a datagram before it dials.
// A start waits for each of these kinds, and none needs its sender's ring.
func (k Kind) MayUseDatagram() bool {
	switch k {
	case KindOrder, KindOrderResult, KindClaimRequest, KindClaimReply, KindGrant, KindWriteRequest, KindWriteAcknowledgement:
		return true
	default:
		return false
	}
}
