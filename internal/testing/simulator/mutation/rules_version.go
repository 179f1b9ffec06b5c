package mutation

func init() { Mutations = append(Mutations, versionMutations...) }

// versionMutations remove the rules that keep a running node at replica.MinPeerVersion or higher.
var versionMutations = []Mutation{
	removeTestedRule("old-state-is-not-raised", Test{"internal/protocol/node", "TestCutOffHostsMigrate"},
		returnEarly("protocol/node/migrate.go", "migrateState() error", "nil")),
	removeTestedRule("joiner-keeps-a-lower-version", Test{"internal/protocol/overlay", "TestJoinerOfAClusterBelowVersion4"},
		Edit{"core/replica/genesis.go", "r.flags = MinPeerVersion.Flags()", ""}),
	removeTestedRule("older-daemon-is-a-peer", Test{"internal/protocol/overlay", "TestInvalidFrameClosesLinkWithReason"},
		Edit{"protocol/overlay/link/preamble.go", "maxVersion < replica.MinPeerVersion", "maxVersion < replica.Version2"}),
}
