package hostid

import (
	"math"
	"math/rand/v2"
)

// DrawDomain returns a random Domain, which is never zero.
func DrawDomain(random *rand.Rand) Domain { return Domain(1 + random.Uint32N(math.MaxUint32)) }
