package routetable

import (
	"net/netip"

	"github.com/tidwall/btree"
)

// routeSet holds routes in the order of compareKeys. A change costs the logarithm of its size.
type routeSet struct {
	tree          *btree.BTreeG[Route]
	exportedCount int
}

func newRouteSet() *routeSet {
	isLess := func(left, right Route) bool { return compareKeys(left, right) < 0 }
	return &routeSet{tree: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// addRoute replaces a route with the same key. It is fastest in ascending order.
func (s *routeSet) addRoute(route Route) {
	if _, isReplaced := s.tree.Load(route); !isReplaced && route.IsExported {
		s.exportedCount++
	}
}

func (s *routeSet) removeRoute(route Route) {
	if _, isRemoved := s.tree.Delete(route); isRemoved && route.IsExported {
		s.exportedCount--
	}
}

// newFirstKey returns the lowest key of a route to prefix.
func newFirstKey(prefix netip.Prefix) Route { return Route{Prefix: prefix, IsExported: true} }

// listInside returns the routes inside prefix, in order.
func (s *routeSet) listInside(prefix netip.Prefix) (routes []Route) {
	s.tree.Ascend(newFirstKey(prefix), func(route Route) bool {
		isInside := prefix.Contains(route.Prefix.Addr())
		if isInside {
			routes = append(routes, route)
		}
		return isInside
	})
	return routes
}

// findPrevious returns the last route whose prefix sorts before prefix, or the zero Route.
func (s *routeSet) findPrevious(prefix netip.Prefix) (previous Route) {
	s.tree.Descend(newFirstKey(prefix), func(route Route) bool {
		if route.Prefix != prefix {
			previous = route
		}
		return route.Prefix == prefix
	})
	return previous
}
