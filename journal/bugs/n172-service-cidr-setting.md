# N172: the chart ignored `settings.service-cidr`

**Found.** A model acting as a tester found it. A range in that value could be added as a block.

**Cause.** The agent replaced the variable with the published ranges.

**Fix.** It passes both.

**Test.** `TestConfiguredServiceCIDRsExtendThePublishedOnes`.

**Cost.** None.
