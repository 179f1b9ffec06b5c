package checker

import (
	"math"
	"slices"
)

// Distribution summarises a set of values. Percentiles use the nearest rank.
type Distribution struct {
	Count int     `json:"count"`
	Mean  float64 `json:"mean"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p99_9"`
	Max   float64 `json:"max"`
}

// summarizeValues sorts values in place.
func summarizeValues(values []float64) Distribution {
	if len(values) == 0 {
		return Distribution{}
	}
	slices.Sort(values)
	var sum float64
	for _, value := range values {
		sum += value
	}
	count := float64(len(values))
	findQuantile := func(quantile float64) float64 { return values[int(math.Ceil(quantile*count))-1] }
	return Distribution{len(values), sum / count, findQuantile(0.5), findQuantile(0.99), findQuantile(0.999), findQuantile(1)}
}

// computeShare returns 0 if total is 0.
func computeShare(count, total int) float64 { return float64(count) / float64(max(1, total)) }
