package linguist

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManualPagesOfAnyExtensionShareOneReadingOfTheText(t *testing.T) {
	file := NewFile([]byte(";{}()"))
	for first := 'a'; first <= 'z'; first++ {
		for second := 'a'; second <= 'z'; second++ {
			require.Contains(t, file.Classify("f.1q"+string(first)+string(second)).Language, "Roff")
		}
	}
	require.Len(t, file.languages, 1)
}
