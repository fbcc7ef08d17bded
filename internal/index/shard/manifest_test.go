package shard

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/index/access"
)

func TestALaterManifestIsToldFromAFlippedBit(t *testing.T) {
	name := fmt.Sprintf(manifestFormat, 1, randomName())
	openWith := func(manifest []byte) error {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), manifest, 0o600))
		_, err := Open(dir, access.NewTable())
		require.FileExists(t, filepath.Join(dir, name))
		return err
	}
	err := openWith(withHeader(manifestVersion+1, name, []byte("no longer JSON")))
	require.ErrorIs(t, err, release.ErrTooNew)
	require.NotErrorIs(t, err, ErrDamaged)

	flipped := bytes.Replace(withHeader(manifestVersion, name, []byte("{}")), fmt.Append(nil, manifestVersion), fmt.Append(nil, manifestVersion+1), 1)
	require.ErrorIs(t, openWith(flipped), ErrDamaged)
}
