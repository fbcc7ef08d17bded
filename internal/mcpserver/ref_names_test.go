package mcpserver_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestTheDefaultBranchIsARefLikeAnyOther(t *testing.T) {
	for _, c := range []struct{ listed, ref, want string }{
		{`{"ref": "refs/tags/main", "indexed_commit": "c"}`, "main", "both a branch and a tag"},
		{`{"ref": "refs/tags/main", "indexed_commit": "c"}`, "refs/heads/main", "1:o/r\n"},
		{`{"ref": "refs/heads/main", "indexed_commit": "c"}`, "main", "1:o/r:refs/heads/main\n"},
		{`{"ref": "refs/heads/main"}`, "main", "1:o/r\n"},
	} {
		text, _ := call(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v1/refs" {
				fmt.Fprintf(w, `{"branch": "main", "refs": [%s]}`, c.listed)
				return
			}
			w.Header().Set("Spur-Blob", "b")
			fmt.Fprintln(w, r.FormValue("repo"))
		}, "read_file", arguments{"repo": "o/r", "path": "a", "ref": c.ref})
		assert.Contains(t, text, c.want, c)
	}
}
