package mutation

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

const moduleDirectory = "../../../.."

func TestEveryMutationApplies(t *testing.T) {
	for _, mutation := range Mutations {
		_, err := mutation.ApplyEdits(moduleDirectory)
		assert.NoError(t, err)
	}
}

func TestOutdatedEditIsAnError(t *testing.T) {
	_, err := Mutation{Edits: []Edit{{"core/env/log.go", "text that the file lacks", ""}}}.ApplyEdits(moduleDirectory)
	assert.ErrorContains(t, err, "occurs 0 times")
}
