package firewall

import (
	"slices"

	"github.com/google/nftables/expr"
)

// maxVisitedChainCount limits the evaluation of one base chain for one packet.
const maxVisitedChainCount = 1024

// evaluatePath returns the result of evaluateChain for the last chain of path. The earlier ones can mark the packet.
func (p *samplePacket) evaluatePath(path []baseChain) (verdict expr.VerdictKind) {
	for _, current := range path {
		p.hasUnknownMark, p.isUncertain, p.visitedChainCount = p.hasUnknownMark || p.isUncertain, false, 0
		p.hasOtherDestination = false
		verdict = p.evaluateChain(current.table, current.name)
		if current.acceptsByDefault && verdict != expr.VerdictDrop {
			verdict = expr.VerdictAccept
		}
	}
	return verdict
}

// evaluateChain returns VerdictAccept, VerdictDrop, VerdictReturn, or VerdictContinue if the packet reaches the end of chainName.
func (p *samplePacket) evaluateChain(table *foreignTable, chainName string) expr.VerdictKind {
	if p.visitedChainCount++; p.visitedChainCount > maxVisitedChainCount {
		p.isUncertain = true
		return expr.VerdictContinue
	}
	for _, rule := range table.getRules(chainName) {
		switch verdict := p.evaluateRule(table, rule); verdict.Kind {
		case expr.VerdictAccept, expr.VerdictDrop, expr.VerdictReturn:
			return verdict.Kind
		case expr.VerdictJump, expr.VerdictGoto:
			if result := p.evaluateChain(table, verdict.Chain); result == expr.VerdictAccept || result == expr.VerdictDrop {
				return result
			} else if verdict.Kind == expr.VerdictGoto {
				return expr.VerdictReturn
			}
		default:
		}
	}
	return expr.VerdictContinue
}

// evaluateRule skips a rule with an unknown condition.
func (p *samplePacket) evaluateRule(table *foreignTable, rule foreignRule) expr.Verdict {
	skipped, mark, connectionMark := expr.Verdict{Kind: expr.VerdictContinue}, p.mark, p.connectionMark
	if rule.isRefusal && p.skipsRefusals {
		return skipped
	}
	p.ruleState = ruleState{verdict: skipped, isRefusal: rule.isRefusal}
	hasFailed := slices.ContainsFunc(rule.expressions, func(next expression) bool { return !p.evaluateExpression(table, next) })
	switch kind := p.verdict.Kind; {
	case p.hasUnknownCondition:
		mayPreventDrop := !hasFailed && kind != expr.VerdictContinue && kind != expr.VerdictDrop
		p.isUncertain = p.isUncertain || mayPreventDrop
		p.hasUnknownMark = p.hasUnknownMark || p.setsMark
		p.mark, p.connectionMark = mark, connectionMark
		return skipped
	case hasFailed, kind == expr.VerdictDrop && p.skipsRefusals:
		return skipped
	case kind == expr.VerdictAccept && p.testsAddress && !p.testsSource:
		p.hasOtherDestination = true
		return skipped
	case (kind == expr.VerdictDrop || kind == expr.VerdictReturn) && p.testsPlaceholder:
		return skipped
	}
	return p.verdict
}
