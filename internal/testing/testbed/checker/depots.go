package checker

import (
	"slices"
)

// DepotReport covers the measured phase in the small sites on thin links.
type DepotReport struct {
	// LinkLoadPercent has the mean use of the busier direction of each depot's link. It counts the
	// bytes that the daemons wrote, without IP and TCP headers, so it can exceed 100.
	LinkLoadPercent Distribution `json:"link_load_percent"`
	// LinksPerHost counts the connections of each host of a depot, at the end.
	LinksPerHost Distribution `json:"links_per_host"`
}

func (r *run) measureDepots() DepotReport {
	depots := r.header.Depots
	sentRates, receivedRates := map[string]float64{}, map[string]float64{}
	var linkCounts []float64
	for _, h := range r.hosts {
		if len(h.resources) < 2 {
			continue
		}
		first, last := h.resources[0], h.resources[len(h.resources)-1]
		if slices.Contains(depots.Sites, h.Site) {
			linkCounts = append(linkCounts, float64(last.Status.LinkCount))
		}
		for site, sentBytes := range last.Status.BytesSentBySite {
			if site != h.Site && first.Usage.PID == last.Usage.PID {
				rate := float64(sentBytes-first.Status.BytesSentBySite[site]) / (last.At - first.At).Seconds()
				sentRates[h.Site] += rate
				receivedRates[site] += rate
			}
		}
	}
	var loads []float64
	for _, site := range depots.Sites {
		loads = append(loads, 100*8*max(sentRates[site], receivedRates[site])/float64(1000*depots.KilobitsPerSecond))
	}
	return DepotReport{LinkLoadPercent: summarizeValues(loads), LinksPerHost: summarizeValues(linkCounts)}
}
