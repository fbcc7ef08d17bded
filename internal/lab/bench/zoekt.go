package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/spur-search/spur/internal/lab/queries"
)

// Zoekt asks a zoekt-webserver -rpc in whichever way is faster for it: JSON for
// pages of Limit files, and gRPC's stream for exports, where JSON halves its rate.
type Zoekt struct{ Limit int }

// The field numbers of Zoekt's protobuf messages. These few aren't worth depending on its module.
const (
	zoektStreamRequest                           = 3
	zoektQuery, zoektOptions                     = 1, 2
	zoektRegexp, zoektSubstring                  = 2, 13
	zoektPattern                                 = 1
	zoektRegexpContent, zoektRegexpCase          = 3, 4
	zoektSubstringContent, zoektSubstringCase    = 4, 2
	zoektShardMaxMatches, zoektTotalMaxMatches   = 3, 4
	zoektChunk, zoektFiles, zoektName, zoektRepo = 6, 3, 3, 4
)

func (z Zoekt) ask(ctx context.Context, l *link, q queries.Query, export bool, answer *bytes.Buffer) error {
	if export {
		return z.stream(ctx, l.grpc, q, answer)
	}
	rule := "case:no"
	if q.Sensitive {
		rule = "case:yes"
	}
	return l.post(ctx, "/api/search", map[string]any{
		"Q": rule + " content:" + queries.Quote(q.Expr()),
		// Left to itself, the API derives about this limit for a shard, at the cost of a second search.
		"Opts": map[string]int64{"MaxDocDisplayCount": int64(z.Limit), "ShardMaxMatchCount": int64(5*z.Limit + z.Limit/25), "MaxWallTime": int64(20 * time.Second)},
	}, answer)
}

// stream joins the messages of the answer, which protobuf reads as one.
func (Zoekt) stream(ctx context.Context, conn *grpc.ClientConn, q queries.Query, answer *bytes.Buffer) error {
	pattern, exact := nested(zoektPattern, []byte(q.Pattern)), protowire.EncodeBool(q.Sensitive)
	query := nested(zoektSubstring, pattern, number(zoektSubstringContent, 1), number(zoektSubstringCase, exact))
	if q.Regex {
		query = nested(zoektRegexp, pattern, number(zoektRegexpContent, 1), number(zoektRegexpCase, exact))
	}
	var message emptypb.Empty // It keeps the fields that it doesn't know as bytes.
	message.ProtoReflect().SetUnknown(nested(zoektStreamRequest,
		nested(zoektQuery, query), nested(zoektOptions, number(zoektShardMaxMatches, 1e9), number(zoektTotalMaxMatches, 1e9))))

	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/zoekt.webserver.v1.WebserverService/StreamSearch")
	if err == nil {
		err = stream.SendMsg(&message)
	}
	for err == nil {
		err = stream.RecvMsg(&message)
		if err == nil {
			answer.Write(message.ProtoReflect().GetUnknown())
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func nested(field protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), bytes.Join(parts, nil))
}

func number(field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), value)
}

// values returns the contents of each occurrence of a field, in each of some messages.
func values(field protowire.Number, messages ...[]byte) (found [][]byte) {
	for _, message := range messages {
		for {
			got, _, length := protowire.ConsumeField(message)
			if length < 0 {
				break
			}
			if got == field {
				value, _ := protowire.ConsumeBytes(message[protowire.SizeTag(field):])
				found = append(found, value)
			}
			message = message[length:]
		}
	}
	return found
}

// stable drops the timings from a JSON answer. Those of a stream are spread through it.
func (Zoekt) stable(answer []byte) []byte {
	return answer[max(0, bytes.Index(answer[:min(len(answer), 4096)], []byte(`"Files":`))):]
}

func (Zoekt) files(export bool, answer []byte) (files []place, err error) {
	if export {
		for _, file := range values(zoektFiles, values(zoektChunk, answer)...) {
			files = append(files, place{string(bytes.Join(values(zoektRepo, file), nil)), string(bytes.Join(values(zoektName, file), nil))})
		}
		return files, nil
	}
	var reply struct {
		Result struct {
			Files []struct{ Repository, FileName string }
		}
	}
	err = json.Unmarshal(answer, &reply, jsontext.AllowInvalidUTF8(true))
	for _, file := range reply.Result.Files {
		files = append(files, place{file.Repository, file.FileName})
	}
	return files, err
}

// check asks less of Zoekt than of Spur: only the right files.
func (z Zoekt) check(truth *Truth, q queries.Query, export bool, answer []byte) error {
	files, err := z.files(export, answer)
	if err != nil {
		return err
	}
	for _, at := range files {
		if truth.matches[q][truth.at[at]] == nil {
			return fmt.Errorf("%q doesn't match", at)
		}
	}
	want := 0
	for t := range truth.matches[q] {
		want += len(t.places)
	}
	if !export {
		want = min(want, z.Limit)
	}
	if len(files) != want {
		return fmt.Errorf("the answer has %d files, not %d", len(files), want)
	}
	return nil
}
