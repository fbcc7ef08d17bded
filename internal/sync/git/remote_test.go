package git

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGitolitesDenialIsAnAbsence(t *testing.T) {
	require.True(t, IsAbsent(&Error{said: "FATAL: R any acme/api spur DENIED by fallthru"}))
	require.False(t, IsAbsent(&Error{said: "ssh: connect to host git.example port 22: Connection refused"}))
}
