// Package stages says where a running cluster's searches and pushes spend their time, and how
// busy each process is, from the difference between two readings of every process's metrics.
package stages

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// scrapeTimeout leaves out a process that is paused or cut off.
const scrapeTimeout = 3 * time.Second

// reading is one process's metrics at one time.
type reading struct {
	at       time.Time
	families map[string]*dto.MetricFamily
}

func scrape(ctx context.Context, address string) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return reading{}, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return reading{}, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return reading{}, fmt.Errorf("%s answered %s", address, resp.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(resp.Body)
	return reading{time.Now(), families}, err
}

// series returns a metric's series that have a label with some value, or all of them for "".
func (r reading) series(name, value string) []*dto.Metric {
	return slices.DeleteFunc(slices.Clone(r.families[name].GetMetric()), func(m *dto.Metric) bool {
		return value != "" && !slices.ContainsFunc(m.Label, func(l *dto.LabelPair) bool { return l.GetValue() == value })
	})
}

func (r reading) total(name, value string) (sum float64) {
	for _, m := range r.series(name, value) {
		sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
	}
	return sum
}

func (r reading) role() string {
	if r.total("spur_catalog_leader", "") == 1 {
		return "catalog leader"
	}
	for _, m := range r.series("spur_build_info", "") {
		for _, label := range m.Label {
			if label.GetName() == "role" {
				return label.GetValue()
			}
		}
	}
	return "other"
}

// process is two readings of one process.
type process struct {
	address       string
	before, after reading
}

// rate returns by how much a counter grew each second.
func (p process) rate(name, value string) float64 {
	return (p.after.total(name, value) - p.before.total(name, value)) / p.after.at.Sub(p.before.at).Seconds()
}

// histogram counts the observations up to each bound.
type histogram map[float64]float64

// observed adds up what a histogram gained in all processes.
func observed(processes []process, name, value string) histogram {
	h := histogram{}
	add := func(r reading, sign float64) {
		for _, m := range r.series(name, value) {
			for _, bucket := range m.GetHistogram().GetBucket() {
				h[bucket.GetUpperBound()] += sign * float64(bucket.GetCumulativeCount())
			}
		}
	}
	for _, p := range processes {
		add(p.after, 1)
		add(p.before, -1)
	}
	return h
}

// quantile interpolates within a bucket, as Prometheus does. It is NaN if nothing was observed.
func (h histogram) quantile(q float64) float64 {
	wanted := q * h[math.Inf(1)]
	var lower, below float64
	for _, upper := range slices.Sorted(maps.Keys(h)) {
		if h[upper] >= wanted {
			return lower + (upper-lower)*(wanted-below)/(h[upper]-below)
		}
		lower, below = upper, h[upper]
	}
	return math.NaN()
}
