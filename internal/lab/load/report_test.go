package load

import (
	"bytes"
	"encoding/xml"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/lab/queries"
)

// ramp has 100 searches over 10 seconds, which wait 1 to 100 ms.
func ramp() []Sample {
	var samples []Sample
	for i := range 100 {
		samples = append(samples, Sample{
			Due: time.Unix(1_800_000_000, 0).Add(time.Duration(i) * 100 * time.Millisecond), Class: queries.Phrase,
			Wait: time.Duration(i+1) * time.Millisecond, Outcome: OutcomeOK, Reasons: []string{api.ReasonLimit},
		})
	}
	return samples
}

func TestRefusedAndCutShortSearchesWaitForever(t *testing.T) {
	samples := ramp()
	require.Equal(t, 50.0, Summarize(samples, ClassOrdinary).MS(0.5))
	require.Equal(t, 99.0, Summarize(samples, ClassOrdinary).MS(0.99))

	samples[0].Outcome = api.CodeRateLimited
	samples[1].Reasons = []string{api.ReasonBudget}
	samples[2].Class, samples[2].Outcome = queries.NoTrigram, api.CodeTooBroad
	ordinary := Summarize(samples, ClassOrdinary)
	require.Equal(t, 99, ordinary.Count())
	require.Equal(t, 2, ordinary.Bad)
	require.True(t, math.IsInf(ordinary.MS(0.99), 1))
	require.Equal(t, 3.0, Summarize(samples, queries.NoTrigram).MS(0.99), "a weak regex's refusal is timed")
	require.Equal(t, "budget 1, limit 98, rate_limited 1", Reasons(samples, ClassOrdinary))
}

func TestSamplesRoundTrip(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, WriteSamples(&file, ramp()))
	read, err := ReadSamples(&file)
	require.NoError(t, err)
	require.Equal(t, ramp(), read)

	_, err = ReadSamples(strings.NewReader("second,unix\n"))
	require.ErrorContains(t, err, "not a samples file")
}

func TestSeriesHasARowForEachSecond(t *testing.T) {
	var series strings.Builder
	require.NoError(t, WriteSeries(&series, ramp()))
	rows := strings.Split(strings.TrimSpace(series.String()), "\n")
	require.Len(t, rows, 11)
	require.Equal(t, "9,1800000009,10,0,95.0,100,0,0,0.00,0.00", rows[10])
}

func TestPlotKeepsLabelsAsText(t *testing.T) {
	const label = `</text><script>a & "b"`
	samples := ramp()
	samples[50].Outcome = OutcomeFailed
	var svg bytes.Buffer
	require.NoError(t, Plot(&svg, label, samples, []Fault{{From: samples[20].Due, To: samples[40].Due, Label: label}}))
	var parsed struct {
		Texts []string `xml:"text"`
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	require.NoError(t, xml.Unmarshal(svg.Bytes(), &parsed))
	require.Equal(t, label, parsed.Texts[0])
	require.Contains(t, parsed.Texts[1:], label)
	p99 := strings.Fields(parsed.Lines[1].Points)
	require.Len(t, p99, 10)
	require.True(t, strings.HasSuffix(p99[5], ",70"), "an endless wait is at the top")
}

func TestPartsShareOutEveryNumberOnce(t *testing.T) {
	owners := map[int]int{}
	for _, text := range []string{"0/3", "1/3", "2/3"} {
		var part Part
		require.NoError(t, part.Set(text))
		require.Equal(t, text, part.String())
		for number := range 6 {
			if part.owns(number) {
				owners[number]++
			}
		}
	}
	require.Equal(t, map[int]int{0: 1, 1: 1, 2: 1, 3: 1, 4: 1, 5: 1}, owners)
	for _, bad := range []string{"3/3", "-1/3", "0/0", "1", "a/b"} {
		require.Error(t, new(Part).Set(bad), bad)
	}
}
