package mutation

func init() { Mutations = append(Mutations, datagramMutations...) }

var datagramTests = Test{"internal/protocol/overlay", "TestDatagram"}

// datagramMutations remove the rules that a link would enforce.
var datagramMutations = []Mutation{
	removeTestedRule("datagram-before-barrier", datagramTests, Edit{"protocol/overlay/link/datagram.go", "t.Environment.Log.Barrier()", "0"}),
	removeTestedRule("datagram-without-preamble", datagramTests,
		Edit{"protocol/overlay/link/datagram.go", " || datagram.PreambleHash != t.computePreambleHash()", ""}),
	removeTestedRule("datagram-without-epochs", datagramTests, Edit{"protocol/overlay/router/datagrams.go", " && d.HasEpochs(m.Epochs)", ""}),
}
