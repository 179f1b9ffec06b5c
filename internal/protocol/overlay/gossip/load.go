package gossip

import "time"

const (
	// rateWindow is the time constant of a loadMeter.
	rateWindow = 2 * time.Second
	// Up to busyRatePerMember records a second for each member, or minBusyRate in all, the streams have their usual paces.
	// Above that most hosts are granting, each push would wake a whole path, and all intervals grow with the square of the rate.
	busyRatePerMember, minBusyRate = 0.5, 160
	// A machine is saturated for saturationDuration after a timer has been saturatedLateness late beside busy processors.
	saturatedLateness, saturationDuration = 2 * time.Millisecond, 4 * time.Second
)

// loadMeter holds the moving average of the records that change the ring each second. All hosts compute about the same.
type loadMeter struct {
	rate      float64
	updatedAt time.Duration
	// excess is what rate has added to the slowdown. It lasts until the next change, so a host without waves still counts as busy.
	excess float64
	// isMachineBusy may be nil.
	isMachineBusy func() bool
	saturationEnd time.Duration
}

// SetBusyCheck sets the function that reports whether other processes need the processors.
func (r *Replicator) SetBusyCheck(isMachineBusy func() bool) {
	r.waves.load.isMachineBusy = isMachineBusy
}

// checkSaturation records the lateness of the running timer, and reports whether the machine is saturated.
func (m *loadMeter) checkSaturation(now, lateness time.Duration) bool {
	// A saturated machine is read again only in the second half of saturationDuration.
	if lateness >= saturatedLateness && now+saturationDuration/2 >= m.saturationEnd && m.isMachineBusy != nil && m.isMachineBusy() {
		m.saturationEnd = now + saturationDuration
	}
	return now < m.saturationEnd
}

func (m *loadMeter) addRecords(now time.Duration, recordCount, memberCount int) {
	decay := max(0, 1-float64(now-m.updatedAt)/float64(rateWindow))
	m.rate, m.updatedAt = decay*m.rate+float64(recordCount)/rateWindow.Seconds(), now
	ratio := m.rate / max(minBusyRate, busyRatePerMember*float64(memberCount))
	m.excess = max(0, ratio*ratio-1)
}

// getSlowdown returns the factor, at least 1, for the intervals of pushes and waves.
func (m *loadMeter) getSlowdown() float64 { return 1 + m.excess }

func (m *loadMeter) isBusy() bool { return m.excess > 0 }
