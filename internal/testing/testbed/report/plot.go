package report

import (
	"fmt"
	"math"

	"ringlet/internal/testing/testbed/checker"
	"ringlet/internal/testing/testbed/history"
)

// The plot area in pixels, and its logarithmic latency axis as powers of ten of
// a millisecond.
const (
	plotLeft, plotRight = 70.0, 880.0
	plotTop, plotBottom = 60.0, 360.0
	minExponent         = -2
	maxExponent         = 4
)

type plot struct {
	textBuilder
	span checker.Interval
}

// FormatPlot returns an SVG image of start latency over time, with partitions
// and bursts shaded.
func FormatPlot(result *checker.Report) string {
	var p plot
	timeline := result.Latency.Timeline
	if len(timeline) > 0 {
		p.span = checker.Interval{From: timeline[0].From, Until: timeline[len(timeline)-1].From}
	}
	p.span.Until = max(p.span.Until, p.span.From+history.Second)
	p.addLine(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 410" font-family="sans-serif" font-size="12">`)
	p.addLine(`<rect width="900" height="410" fill="white"/>`)
	p.addLine(`<text x="%v" y="22" font-size="15">Container start latency: %d hosts, %d starts, %.4f%% late in the worst 10 s window</text>`,
		plotLeft, result.FounderCount, result.Latency.Overall.StartCount, 100*result.Latency.WorstWindow.LateShare)
	for _, partition := range result.Partitions {
		p.addBand(partition, "#999999", "partition", plotTop+14)
	}
	for _, burst := range result.Bursts {
		p.addBand(burst.Interval, "#e69f00", "burst", plotTop+28)
	}
	p.addAxes()
	p.addSeries(timeline, 2, "max", "#cc79a7", func(values checker.Distribution) float64 { return values.Max })
	p.addSeries(timeline, 1, "p99", "#0072b2", func(values checker.Distribution) float64 { return values.P99 })
	p.addSeries(timeline, 0, "p50", "#009e73", func(values checker.Distribution) float64 { return values.P50 })
	p.addLine(`</svg>`)
	return string(p.text)
}

func (p *plot) scaleTime(at history.Microseconds) float64 {
	fraction := float64(at-p.span.From) / float64(p.span.Until-p.span.From)
	return plotLeft + (plotRight-plotLeft)*min(1, max(0, fraction))
}

func scaleLatency(milliseconds float64) float64 {
	fraction := (math.Log10(milliseconds) - minExponent) / (maxExponent - minExponent)
	return plotBottom - (plotBottom-plotTop)*min(1, max(0, fraction))
}

func (p *plot) addBand(period checker.Interval, color, label string, labelY float64) {
	left, right := p.scaleTime(period.From), p.scaleTime(period.Until)
	p.addLine(`<rect x="%.1f" y="%v" width="%.1f" height="%v" fill="%s" opacity="0.2"/>`, left, plotTop, right-left, plotBottom-plotTop, color)
	p.addLine(`<text x="%.1f" y="%v">%s</text>`, left+3, labelY, label)
}

func (p *plot) addAxes() {
	for exponent := minExponent; exponent <= maxExponent; exponent++ {
		y := scaleLatency(math.Pow10(exponent))
		p.addLine(`<path d="M%v %.1fH%v" stroke="#dddddd"/>`, plotLeft, y, plotRight)
		p.addLine(`<text x="%v" y="%.1f" text-anchor="end">%v ms</text>`, plotLeft-6, y+4, math.Pow10(exponent))
	}
	lateY := scaleLatency(checker.LateThreshold.Milliseconds())
	p.addLine(`<path d="M%v %.1fH%v" stroke="#d55e00" stroke-dasharray="6 4"/>`, plotLeft, lateY, plotRight)
	p.addLine(`<text x="%v" y="%.1f" text-anchor="end" fill="#d55e00">late</text>`, plotRight, lateY-4)

	step := history.Second * (1 + (p.span.Until-p.span.From)/(10*history.Second))
	for at := p.span.From; at <= p.span.Until; at += step {
		p.addLine(`<text x="%.1f" y="%v" text-anchor="middle">%.0f</text>`, p.scaleTime(at), plotBottom+18, (at - p.span.From).Seconds())
	}
	p.addLine(`<text x="%v" y="%v" text-anchor="middle">seconds into the measured phase</text>`, (plotLeft+plotRight)/2, plotBottom+38)
}

// addSeries leaves a gap where no start was scheduled.
func (p *plot) addSeries(timeline []checker.StartStatistics, legendIndex int, label, color string, selectValue func(checker.Distribution) float64) {
	var path []byte
	command := 'M'
	for _, point := range timeline {
		if point.StartCount == 0 {
			command = 'M'
			continue
		}
		path = fmt.Appendf(path, "%c%.1f %.1f", command, p.scaleTime(point.From), scaleLatency(selectValue(point.Milliseconds)))
		command = 'L'
	}
	p.addLine(`<path d="%s" fill="none" stroke="%s" stroke-width="1.5"/>`, path, color)
	p.addLine(`<text x="%v" y="%v" fill="%s" font-weight="bold">%s</text>`, plotLeft+50*float64(legendIndex), plotTop-12, color, label)
}
