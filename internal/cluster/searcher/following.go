package searcher

import (
	"bytes"
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/follow"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// Outline lists a file's definitions. The caller has checked that who may read it.
func (s *Searcher) Outline(ctx context.Context, who *wire.Credentials, file SourceFile) (*api.Outline, error) {
	r := &sourceReader{Searcher: s, ctx: ctx, who: who, at: file.Point, deadline: time.Now().Add(textTimeout)}
	defer r.leave()
	text, language, err := r.open(file)
	if err != nil {
		return nil, err
	}
	// A definition takes two bytes of text at least.
	if err := r.hold(min(len(text)/2, symbols.MaxDefinitions) * symbolMemory); err != nil {
		return nil, err
	}
	var found []symbols.Symbol
	if err := r.work(len(text), func() { found = symbols.Outline(symbols.GrammarOf(language), text) }); err != nil {
		return nil, err
	}
	if len(found) > api.MaxSymbols {
		return nil, api.Errorf(api.CodeTooLarge, searchInstead, "%.200q has over %d definitions", file.Path, api.MaxSymbols)
	}
	outline := &api.Outline{Language: language, Commit: file.Commit, Snapshot: FormatSnapshot(file.Point)}
	for _, symbol := range found {
		outline.Symbols = append(outline.Symbols,
			api.Symbol{Name: symbol.Name, Kind: symbol.Kind.String(), Parent: symbol.Parent, Line: symbol.Line, EndLine: symbol.EndLine})
	}
	return outline, nil
}

// Definitions finds those of the name at a place in a file. The caller has checked that who may read it.
func (s *Searcher) Definitions(ctx context.Context, who *wire.Credentials, file SourceFile, click api.Click) (*api.DefinitionList, error) {
	deadline := time.Now().Add(time.Duration(click.TimeoutMS) * time.Millisecond)
	code := &callersCode{clicked: file, missing: roaring.New(), names: newFixedNames(file)}
	code.sourceReader = sourceReader{Searcher: s, ctx: ctx, who: who, at: file.Point, deadline: deadline}
	defer code.leave()
	text, language, err := code.open(file)
	if err != nil {
		return nil, err
	}
	place, err := placeOf(text, click)
	if err != nil {
		return nil, err
	}
	found := follow.Find(code, follow.File{Repo: file.Repo, Commit: file.Commit, Path: file.Path, Blob: file.Blob, Language: language}, text, place)
	if !code.hasSearched && code.err == nil {
		code.err = code.learnLag()
	}
	if code.err != nil {
		return nil, code.err
	}
	return code.answer(found), nil
}

// placeOf returns the bytes of a text that a click is among.
func placeOf(text []byte, click api.Click) (follow.Place, error) {
	const hint = "Give a place in the file as it is at this snapshot. Lines count from 1, and a line's bytes from 0."
	place := follow.Place{End: len(text), Name: click.Name}
	if click.Line == 0 {
		return place, nil
	}
	number := 0
	for line := range bytes.Lines(text) {
		number++
		switch length := len(bytes.TrimSuffix(line, []byte("\n"))); {
		case number < click.Line:
			place.Start += len(line)
		case click.Offset > length:
			return place, api.Errorf(api.CodeInvalidRequest, hint, "offset is %d, but line %d has %d bytes", click.Offset, number, length)
		case click.Name == "":
			return follow.At(place.Start + click.Offset), nil
		default:
			place.End = place.Start + length
			return place, nil
		}
	}
	return place, api.Errorf(api.CodeInvalidRequest, hint, "line is %d, but the file has %d", click.Line, number)
}
