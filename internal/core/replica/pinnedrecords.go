package replica

// FeaturePinnedRecords marks pinned addresses in the ring, so that their pins follow every transfer and takeover.
const FeaturePinnedRecords = Feature(Version6)
