package gateway

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/date"
)

// fill sets every field by reflection, so that one added to package api can't go unwritten unnoticed.
func fill(v reflect.Value, random *rand.Rand) {
	switch v.Kind() {
	case reflect.Struct:
		if v.Type() == reflect.TypeFor[time.Time]() {
			v.Set(reflect.ValueOf(date.Date(random.Uint32N(2) * random.Uint32()).Time()))
			return
		}
		for _, field := range v.Fields() {
			fill(field, random)
		}
	case reflect.Slice:
		n := random.IntN(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), random)
		}
	case reflect.String:
		pieces := []string{"a", "plain words", "\t", `"`, `\`, "\x00", "\x1f", "\x7f", "<&>", "é", "\u2028", "\xff"}
		for range random.IntN(5) {
			v.SetString(v.String() + pieces[random.IntN(1+random.IntN(len(pieces)))])
		}
	case reflect.Bool:
		v.SetBool(random.IntN(2) == 0)
	case reflect.Int, reflect.Uint8, reflect.Float64:
		v.Set(reflect.ValueOf(random.IntN(3) * 100).Convert(v.Type()))
	}
}

func encodePage(buf *bytes.Buffer, page *api.SearchResponse) error {
	e := encoder{b: buf.AvailableBuffer()}
	for i := range page.Results {
		result := &page.Results[i]
		e.beginResult(result)
		for i := range result.Locations {
			e.addLocation(&result.Locations[i])
		}
		for i := range result.Lines {
			e.addLine(&result.Lines[i])
		}
		e.endResult(result)
	}
	rest := *page
	rest.Results = nil
	err := e.endPage(&rest)
	*buf = *bytes.NewBuffer(e.b)
	return err
}

func appendExportFile(b []byte, file *api.ExportFile) []byte {
	e := encoder{b: b}
	e.beginFile(file)
	for i := range file.Lines {
		e.addLine(&file.Lines[i])
	}
	e.endFile(file)
	return e.b
}

func TestFastEncodingEqualsTheLibrarys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var page api.SearchResponse
		var file api.ExportFile
		fill(reflect.ValueOf(&page).Elem(), random)
		fill(reflect.ValueOf(&file).Elem(), random)
		var want, got bytes.Buffer
		require.NoError(t, api.Encode(&want, page))
		require.NoError(t, api.Encode(&want, file))
		require.NoError(t, encodePage(&got, &page))
		require.Equal(t, want.String(), string(appendExportFile(got.Bytes(), &file)))
	}
}

func TestEveryByteIsQuotedAsTheLibraryDoesAtEveryPlace(t *testing.T) {
	for value := range 256 {
		for place := range 20 {
			text := []byte("a !#[]~ plain\ttext\"")
			text = slices.Insert(text, min(place, len(text)), byte(value))
			want, _ := jsontext.AppendQuote([]byte("x"), text)
			require.Equal(t, string(want), string(appendString([]byte("x"), new(string(text)))))
		}
	}
}

// usualPage has 100 files in 20 repositories, with 4 lines each.
func usualPage() *api.SearchResponse {
	page := &api.SearchResponse{Commits: map[string]string{}, Partial: true, PartialReasons: []string{api.ReasonLimit}, Snapshot: "c-1"}
	id := strings.Repeat("9f2c", 10)
	for i := range 100 {
		repo := fmt.Sprint("kubernetes/repo", i%20)
		result := api.Result{Blob: id, Language: "Go", Locations: []api.Location{{Repo: repo, Commit: id, Path: "pkg/controller/volume/attach_detach_controller.go"}}}
		for n := range 4 {
			result.Lines = append(result.Lines, api.Line{Number: 100 * n, Ranges: [][2]int{{14, 24}},
				Text: "\t\treturn nil, fmt.Errorf(\"can't attach volume %q: %w\", name, err)"})
		}
		page.Results, page.Commits[repo] = append(page.Results, result), id
	}
	return page
}

func BenchmarkEncodePage(b *testing.B) {
	page := usualPage()
	for name, encode := range map[string]func(*bytes.Buffer) error{
		"library": func(buf *bytes.Buffer) error { return api.Encode(buf, page) },
		"direct":  func(buf *bytes.Buffer) error { return encodePage(buf, page) },
	} {
		b.Run(name, func(b *testing.B) {
			var buf bytes.Buffer
			b.ReportAllocs()
			for b.Loop() {
				buf.Reset()
				require.NoError(b, encode(&buf))
			}
			b.SetBytes(int64(buf.Len()))
		})
	}
}
