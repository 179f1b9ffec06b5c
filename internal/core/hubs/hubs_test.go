package hubs

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"ringlet/internal/core/epoch"
)

func buildLayout(siteSizes ...int) *Layout { return ComputeLayout(buildEpochs(siteSizes...)) }

func buildEpochs(siteSizes ...int) (epochs []*epoch.Epoch) {
	for index, size := range siteSizes {
		epochs = append(epochs, &epoch.Epoch{Site: fmt.Sprintf("s%03d", index), Members: make([]*epoch.Member, size)})
	}
	return epochs
}

func TestHubsAreTheLargestSites(t *testing.T) {
	for _, test := range []struct {
		siteSizes []int
		hubCount  int
	}{
		{nil, 0},
		{[]int{1, 0}, 1},
		{[]int{2, 2, 1}, 3},
		{[]int{3, 1, 1}, 1},
		{[]int{900, 600, 33}, 3},
		{[]int{200, 30}, 2},
		{[]int{140, 90, 17}, 2},
		{[]int{7000, 4000, 3000, 40, 16, 1}, 3},
		{slices.Repeat([]int{1}, 100), MaxCount},
	} {
		layout := buildLayout(test.siteSizes...)
		for index := range test.siteSizes {
			assert.Equal(t, index < test.hubCount, layout.IsHub(fmt.Sprintf("s%03d", index)), "site %d of %v", index, test.siteSizes)
		}
	}
}

func TestSmallSitesStaySpokesWhileTheirHubsShrink(t *testing.T) {
	for _, test := range []struct {
		peakSizes, siteSizes []int
		expectedHubs         []string
	}{
		{[]int{6, 2, 2}, []int{3, 2, 2}, []string{"s000"}},
		{[]int{60, 16, 3}, []int{1, 16, 3}, []string{"s000"}},
		{[]int{100, 100, 90, 2}, []int{5, 5, 5, 2}, []string{"s000", "s001", "s002"}},
		{[]int{100, 100, 2}, []int{100, 5, 2}, []string{"s000"}},
		{[]int{6, 2, 2}, []int{3, 3, 2}, []string{"s000", "s001"}},
		{[]int{6, 2, 2}, []int{0, 2, 2}, []string{"s001", "s002"}},
	} {
		epochs := buildEpochs(test.siteSizes...)
		for _, newest := range epochs {
			newest.InheritPeakMemberCount(buildEpochs(test.peakSizes...)...)
		}
		assert.Equal(t, test.expectedHubs, ComputeLayout(epochs).Hubs, "%v after %v", test.siteSizes, test.peakSizes)
	}
}

func TestOnlySpokesLackAPathToEachOther(t *testing.T) {
	layout := buildLayout(5, 1, 1)
	assert.True(t, layout.ExpectsPath("s001", "s000"))
	assert.True(t, layout.ExpectsPath("s001", "s001"))
	assert.False(t, layout.ExpectsPath("s001", "s002"))
	assert.False(t, layout.ExpectsPath("new", "s002"))
}

func TestSpokesSpreadOverTheHubsAndKeepTheirOrder(t *testing.T) {
	three, two := buildLayout(100, 100, 100), buildLayout(100, 100)
	spokeCounts := map[string]int{}
	for index := range 300 {
		site := fmt.Sprint("depot", index)
		ranked := three.RankHubs(site)
		spokeCounts[ranked[0]]++
		assert.Equal(t, two.RankHubs(site), slices.DeleteFunc(ranked, func(hub string) bool { return hub == "s002" }))
	}
	for _, hub := range three.Hubs {
		assert.InDelta(t, 100, spokeCounts[hub], 30)
	}
	assert.Equal(t, []string{"s001"}, two.RankHubs("s000"))
}
