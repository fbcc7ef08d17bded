package gateway

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func (c *cluster) scrape() string {
	families, err := prometheus.Gatherers{c.registry, prometheus.DefaultGatherer}.Gather()
	require.NoError(c, err)
	var text strings.Builder
	for _, family := range families {
		_, err := expfmt.MetricFamilyToText(&text, family)
		require.NoError(c, err)
	}
	return text.String()
}

func TestMetricsCountWhatAlertsAskFor(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "a", "content": "abc\nabc\n"}`)
	c.ok(root, "GET search?q=abc&max_lines=1", "")
	c.refused(api.CodeInvalidQuery, root, "GET search?q=/(/", "")
	c.eventually(func() bool {
		return strings.Contains(c.scrape(), `spur_requests_total{outcome="invalid_query",route="GET /api/v1/search"} 1`)
	})
	text := c.scrape()
	for _, line := range []string{`spur_partial_answers_total{reason="lines"} 1`, "spur_shards_serving 4", "spur_repos 1", "spur_catalog_up 1"} {
		require.Contains(t, text, "\n"+line+"\n")
	}

	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	// A counter of failures, by task, has no line until there has been one.
	text += "\nspur_catalog_upkeep_failures_total \nspur_shard_upkeep_failures_total "
	// Package roles exports this one, and test/monitoring looks for it.
	text += "\nspur_build_info "
	for _, name := range regexp.MustCompile(`\bspur_\w+`).FindAllString(string(rules), -1) {
		require.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(text), "no process exports %s", name)
	}
}
