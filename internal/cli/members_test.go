package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembersAsPeopleGiveThem(t *testing.T) {
	both := []string{"ann", "bob"}
	for _, args := range [][]string{
		both, {"ann,bob"}, {"ann,", "bob"}, {"ann, bob"}, {"ann;bob"}, {"ann\rbob"}, {"ann\tbob"}, {`"ann","bob"`},
		{"\uFEFFann\r", "bob\r"}, {"\uFEFFann\r\n\r\nbob,\r\n"}, {"ann\u00a0", "\u200bbob"},
	} {
		users, err := members(args, "")
		require.NoError(t, err)
		require.Equal(t, both, users, "%q", args)
	}
	users, err := members([]string{"cn=ann,ou=eng", `"Lee, Bob; Jr"`, "auth0|José Ñ"}, "")
	require.NoError(t, err)
	require.Equal(t, []string{"cn=ann,ou=eng", "Lee, Bob; Jr", "auth0|José Ñ"}, users)

	path := filepath.Join(t.TempDir(), "members")
	require.NoError(t, os.WriteFile(path, []byte("\xff\xfea\x00n\x00n\x00\r\x00\n\x00"), 0o600))
	users, err = members([]string{"bob"}, path)
	require.NoError(t, err)
	require.Equal(t, both, users)

	for list, says := range map[string]string{",": "no user", "ann,admin\nbob,guest": "columns", "\xff\xfeann": "UTF-8", `a"nn`: "quote"} {
		_, err := members([]string{list}, "")
		require.ErrorContains(t, err, says)
	}
}
