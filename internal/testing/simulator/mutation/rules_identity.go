package mutation

func init() { Mutations = append(Mutations, identityMutations...) }

var verificationTests = Test{"internal/protocol/verification", "."}

// identityMutations remove the rules against second clusters, clones and old disks.
var identityMutations = []Mutation{
	removeRule("init-without-listening",
		Edit{"protocol/bootstrap/founder.go", "DefaultListenDuration = 5 * time.Second", "DefaultListenDuration = time.Nanosecond"}),
	removeRule("ignore-contact",
		returnEarly("protocol/overlay/seeds.go", "joinOnContact(request *hello)", "")),
	removeRule("no-seed-watch",
		returnEarly("protocol/overlay/seedwatch.go", "probeWatchedSeeds()", "")),
	removeRule("found-despite-cluster-id",
		Edit{"protocol/overlay/clusters.go", "case g.expectedCluster != 0:", "case false:"}),
	removeRule("serve-before-verification",
		Edit{"protocol/verification/verifier.go", "PeerTimeout = 5 * time.Second", "PeerTimeout = time.Nanosecond"}),
	removeRule("allocate-after-long-downtime",
		Edit{"protocol/verification/verifier.go", "case v.progress.IsRecent && ", "case "}),
	removeRule("ignore-previous-endpoint",
		returnEarly("protocol/verification/verifier.go", "probePreviousEndpoint()", "")),
	removeTestedRule("no-incarnation-challenge", verificationTests,
		returnEarly("protocol/overlay/incarnation.go", "holdSecondIncarnation(l *link, request *hello) bool", "false")),
	removeTestedRule("later-incarnation-stays", verificationTests,
		Edit{"protocol/overlay/incarnation.go", "other.Peer.Incarnation)) > 0", "other.Peer.Incarnation)) < 0"}),
	removeTestedRule("any-pending-address-explains-a-record", Test{"internal/testing/simulator/scenario", "AdjacentExport"},
		Edit{"protocol/membership/export.go", "unexplained.Count() == 0", "unexplained.Count() < record.Count()"}),
	removeTestedRule("pushed-proof-is-ignored", verificationTests,
		Edit{"protocol/node/verification.go", "n.Membership.ConfirmLostRanges()", ""}),
	removeTestedRule("any-witness-confirms-at-once", verificationTests,
		Edit{"protocol/verification/witness.go", "v.overlay.IsNeighborConfirmed(peer.Node)", "true"}),
	removeTestedRule("return-lost-address", Test{"internal/testing/simulator/scenario", "TestRetiredIdentityReturnsNoLostAddress"},
		returnEarly("core/allocator/query.go", "CheckOwned(allocation Allocation) error", "nil")),
	removeTestedRule("name-is-evidence", Test{"internal/protocol/membership", "TestRepeatedReclaimByName"},
		returnEarly("protocol/membership/names.go", "CheckIdentities(targets []string) error", "nil")),
	removeTestedRule("vote-unconfirmed", verificationTests,
		Edit{"protocol/node/verification.go", "n.heldNetwork.SetHolding(isRestricted)", ""}),
	removeTestedRule("write-unconfirmed", verificationTests,
		Edit{"protocol/node/verification.go", "n.Ownership.SetReadOnly(isRestricted)", ""}),
	removeTestedRule("ignore-disk-serial", Test{"internal/platform/storage", "DiskSerial"},
		returnEarly("platform/storage/diskserial.go", "describeDiskChange(directory string) (string, error)", `"", nil`)),
}
