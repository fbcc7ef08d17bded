package load

import (
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"io"
	"math"
	"time"
)

// Fault is something that was done to the cluster. To is From for an instant.
type Fault struct {
	From, To time.Time
	Label    string
}

//go:embed plot.svg.tmpl
var plotSource string

var plotTemplate = template.Must(template.New("plot").Parse(plotSource))

// The plot's frame, in pixels, which the template shares. Its scale is logarithmic, from 1 ms.
const (
	plotLeft, plotRight = 70.0, 940.0
	plotTop, plotBottom = 70.0, 390.0
	plotDecades         = 5
	// plotPoints keeps about three pixels between points.
	plotPoints = 300
)

type plotLabel struct {
	X, Y, Width int
	Text        string
}

type plotLine struct {
	plotLabel
	Color, Points string
}

// Plot draws waits over time as SVG, for samples in order of Due. An endless wait is drawn at the top.
func Plot(w io.Writer, title string, samples []Sample, faults []Fault) error {
	if len(samples) == 0 || span(samples) <= 0 {
		return errors.New("there are too few samples to plot")
	}
	length := span(samples)
	x := func(at time.Duration) int {
		return int(plotLeft + (plotRight-plotLeft)*min(1, max(0, at.Seconds()/length.Seconds())))
	}
	y := func(ms float64) int {
		return int(plotBottom - (plotBottom-plotTop)*min(1, max(0, math.Log10(ms)/plotDecades)))
	}
	step := max(time.Second, (length / plotPoints).Round(time.Second))
	plot := struct {
		Title                string
		Step                 time.Duration
		Waits, Times, Faults []plotLabel
		Lines                []plotLine
	}{Title: title, Step: step}

	for decade, text := range [plotDecades + 1]string{"1 ms", "10 ms", "100 ms", "1 s", "10 s", "refused"} {
		plot.Waits = append(plot.Waits, plotLabel{Y: y(math.Pow10(decade)), Text: text})
	}
	tick := 5 * time.Second
	for i := 0; length/tick > 12; i++ {
		tick *= []time.Duration{2, 3, 2, 2, 5}[i%5]
	}
	for at := time.Duration(0); at <= length; at += tick {
		plot.Times = append(plot.Times, plotLabel{X: x(at), Text: fmt.Sprint(at.Seconds())})
	}
	for i, fault := range faults {
		from, to := x(fault.From.Sub(samples[0].Due)), x(fault.To.Sub(samples[0].Due))
		plot.Faults = append(plot.Faults, plotLabel{X: from, Y: plotTop + 14*(1+i%4), Width: max(2, to-from), Text: fault.Label})
	}
	for i, series := range []struct {
		name, class, color string
		quantile           float64
	}{
		{"search p50", ClassOrdinary, "#56b4e9", 0.5}, {"search p99", ClassOrdinary, "#0b4f9c", 0.99},
		{"push acknowledged p99", ClassAcknowledged, "#009e73", 0.99}, {"push searchable p99", ClassSearchable, "#e69f00", 0.99},
	} {
		line := plotLine{plotLabel: plotLabel{X: plotLeft + 180*i, Text: series.name}, Color: series.color}
		for at, window := range windows(samples, step) {
			if sum := Summarize(window, series.class); sum.Count() > 0 {
				line.Points += fmt.Sprintf("%d,%d ", x(at+step/2), y(sum.MS(series.quantile)))
			}
		}
		plot.Lines = append(plot.Lines, line)
	}
	return plotTemplate.Execute(w, plot)
}
