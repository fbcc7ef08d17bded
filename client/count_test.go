package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func TestCountingLinesAllocatesNothingForEach(t *testing.T) {
	const many = 50_000
	const line = `{"number":1,"text":"needle","offset":0,"ranges":[[0,6]]}`
	export := `{"repo":"o/r","path":"big","lines":[` + strings.Repeat(line+",", many-1) + line + "]}\n" +
		`{"repo":"o/r","path":"named","lines":[]}` + "\n" + `{"done":true,"files":2}` + "\n"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, export) }))
	defer server.Close()
	c, err := client.New(client.Config{Server: server.URL})
	require.NoError(t, err)

	counts := map[string]int{}
	allocations := testing.AllocsPerRun(1, func() {
		_, err := c.CountLines(t.Context(), "needle", func(file *api.ExportFile, lines int) { counts[file.Path] = lines })
		require.NoError(t, err)
	})
	require.Equal(t, map[string]int{"big": many, "named": 0}, counts)
	require.Less(t, allocations, many/10.0)
}
