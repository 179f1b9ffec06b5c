package epoch

import "ringlet/internal/core/codec"

// peakMemberCountKey is set only once a table has had fewer members than an earlier one of its site.
const peakMemberCountKey = 70

// GetPeakMemberCount returns the highest number of members that the domain, or an earlier one of its site, has had.
func (e *Epoch) GetPeakMemberCount() int {
	return max(len(e.Members), decodeExtension[int](e.Extensions, peakMemberCountKey))
}

// InheritPeakMemberCount raises the peak of e, which is not decided yet, to that of any of earlier in the same site.
func (e *Epoch) InheritPeakMemberCount(earlier ...*Epoch) {
	for _, other := range earlier {
		if other.Site == e.Site && other.GetPeakMemberCount() > e.GetPeakMemberCount() {
			e.Extensions = e.Extensions.Merge(codec.Extensions{peakMemberCountKey: codec.Encode(other.GetPeakMemberCount())})
		}
	}
}
