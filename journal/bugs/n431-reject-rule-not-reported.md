# N431: a forward chain that ends with a rejecting rule caused no notice

**Found by.** A model that compared Ringlet with other projects' bug reports.

**Symptom.** The chain `FORWARD` had the policy `ACCEPT` and ended with an unconditional `REJECT`, as with `iptables-services`. No container's packet passed, and `status` was silent.

**Cause.** The daemon evaluated only the chains whose policy is to drop.

**Fix.** It evaluates every forward chain of another program, and applies the policy to the packets that no rule decides.

**Test.** `TestRuleThatDropsIsReportedBelowAnAcceptingPolicy`.

**Cost.** The background check now also reads chains such as kube-proxy's. Its spacing keeps it below a twentieth of a core.
