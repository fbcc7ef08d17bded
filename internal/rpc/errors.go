package rpc

import (
	"context"
	"encoding/json"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/panics"
)

// pack puts an *api.Error, even a wrapped one, in a status's details as JSON.
func pack(err error) error {
	refusal, ok := errors.AsType[*api.Error](err)
	if !ok {
		return err
	}
	data, failure := json.Marshal(refusal)
	if failure != nil {
		return err
	}
	packed, failure := status.New(codes.Aborted, refusal.Code).WithDetails(wrapperspb.Bytes(data))
	if failure != nil {
		return err
	}
	return packed.Err()
}

// unpack undoes pack, and leaves any other error as it is.
func unpack(err error) error {
	if err == nil || status.Code(err) != codes.Aborted {
		return err
	}
	for _, detail := range status.Convert(err).Details() {
		refusal := new(api.Error)
		if data, ok := detail.(*wrapperspb.BytesValue); ok && json.Unmarshal(data.Value, refusal) == nil {
			return refusal
		}
	}
	return err
}

// sendUnaryError also keeps a panic to its call, since users' requests reach catalogs, shards and other gateways as such calls.
func sendUnaryError(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	var response any
	err := panics.Catch(func() (err error) {
		response, err = handler(ctx, request)
		return err
	})
	return response, pack(err)
}

func sendStreamError(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return pack(handler(server, stream))
}

func receiveUnaryError(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return unpack(invoke(ctx, method, request, response, conn, options...))
}

func receiveStreamError(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return unpackingStream{stream}, nil
}

type unpackingStream struct{ grpc.ClientStream }

func (s unpackingStream) RecvMsg(message any) error { return unpack(s.ClientStream.RecvMsg(message)) }
