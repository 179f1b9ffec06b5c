package refill

// FindRecentStartCounter returns a function that samples the demand for pool, even after its market has closed.
func (r *Refill) FindRecentStartCounter(pool string) func() int {
	found := r.findMarket(pool).demand
	return func() int {
		found.sampleRate()
		return found.rates.countRecent()
	}
}
