package refill

// minCommonMean is the number of addresses per host from which a tier is common.
const minCommonMean = 4

// tier holds the spare addresses of one size class: all, or those past their reuse delay.
type tier struct {
	class   int
	isReady bool
}

// spareTiers lists the spare addresses in order of preference: large CIDRs first, and in
// each class those past their reuse delay. See journal/few-free-addresses.md.
var spareTiers = func() (tiers []tier) {
	for class := maxClass; class >= 0; class-- {
		tiers = append(tiers, tier{class: class, isReady: true}, tier{class: class})
	}
	return tiers
}()

func (t tier) countIn(current inventory) int {
	if t.isReady {
		return roundDownToClass(current.Ready[t.class], t.class)
	}
	return roundDownToClass(current.Spare[t.class], t.class)
}

// isCommonIn reports whether it pays to order the tier from the groups that make up total.
// The few groups with a rare tier would get the orders of the whole site. The last tier has no alternative.
func (t tier) isCommonIn(total inventory) bool {
	if t == (tier{}) {
		return t.countIn(total) > 0
	}
	return t.countIn(total) > minCommonMean*total.HostCount
}

// computeLimit returns how many addresses of the tier requested may take.
func (t tier) computeLimit(requested order) int {
	switch {
	case t.isReady && requested.UrgentCount > 0, requested.Count < 1<<t.class:
		return 0
	case t.class < requested.MinClass:
		return min(requested.Count, roundUpToClass(requested.RequiredCount, t.class))
	}
	return requested.Count
}
