package mirror

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
)

func TestALaterVersionIsNotDamage(t *testing.T) {
	dir := t.TempDir()
	later := fmt.Appendf(nil, `{"format": %d, "name": ["now a list"]}`, recordFormat+1)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "r"+recordSuffix), later, 0o600))
	_, err := loadRecords(dir, "source")
	require.ErrorIs(t, err, release.ErrTooNew)
}
