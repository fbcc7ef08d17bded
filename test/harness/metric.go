package harness

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/spur-search/spur/internal/lab/checker/contract"
)

// Metric returns the value of one of the process's metrics that has no labels.
func (p Process) Metric(ctx context.Context, name string) (float64, error) {
	text, err := (&contract.Client{URL: "http://" + p.Metrics}).Do(ctx, http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(text)) {
		if value, ok := strings.CutPrefix(line, name+" "); ok {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", p.Name, name)
}
