//go:build integration

// Package monitoring_test tries deploy's alerts and dashboard on a real Prometheus, which scrapes a real `spur up`.
package monitoring_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

const deploy = "../../deploy/"

// scrapeConfig is deploy/prometheus.yml, only quicker.
const scrapeConfig = `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs:
  - {job_name: spur, static_configs: [{targets: ["%s"]}]}
`

// prometheus is a running server.
type prometheus struct {
	t   *testing.T
	url string
}

func startPrometheus(t *testing.T, c *harness.Cluster) prometheus {
	var targets []string
	for _, p := range c.Processes() {
		targets = append(targets, p.Metrics)
	}
	rules, err := filepath.Abs(deploy + "alerts.yml")
	require.NoError(t, err)
	dir, address := t.TempDir(), harness.FreeAddress(t)
	config := filepath.Join(dir, "prometheus.yml")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, scrapeConfig, rules, strings.Join(targets, `", "`)), 0o600))

	server := exec.CommandContext(t.Context(), "prometheus", "--config.file", config, "--storage.tsdb.path", dir,
		"--web.listen-address", address, "--log.level", "error")
	server.Stderr = t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The test's context kills it.
	p := prometheus{t, "http://" + address}
	p.await(fmt.Sprintf("sum(up) == %d", len(targets)))
	return p
}

type sample struct {
	Labels map[string]string `json:"metric"`
	// Value is a time, and a number as a string.
	Value [2]any `json:"value"`
}

func (p prometheus) get(ctx context.Context, path string, data any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url+"/api/v1/"+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := struct {
		Data  any
		Error string
	}{Data: data}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// await waits until a query gives a number, and returns all that it gives.
func (p prometheus) await(expr string) []sample {
	p.t.Helper()
	var data struct{ Result []sample }
	harness.Eventually(p.t, expr, func(ctx context.Context) error {
		data.Result = nil
		err := p.get(ctx, "query?query="+url.QueryEscape(expr), &data)
		if err == nil && (len(data.Result) == 0 || data.Result[0].Value[1] == "NaN") {
			return errors.New("it gives no number")
		}
		return err
	})
	return data.Result
}

type rule struct{ Name, Query, Health string }

// rules returns the alerts, once each has been evaluated without an error.
func (p prometheus) rules() (rules []rule) {
	harness.Eventually(p.t, "the alerts to be evaluated", func(ctx context.Context) error {
		var data struct{ Groups []struct{ Rules []rule } }
		err := p.get(ctx, "rules", &data)
		rules = nil
		for _, group := range data.Groups {
			rules = append(rules, group.Rules...)
		}
		for _, r := range rules {
			if r.Health != "ok" {
				return fmt.Errorf("the health of %s is %s", r.Name, r.Health)
			}
		}
		return err
	})
	require.NotEmpty(p.t, rules)
	return rules
}
