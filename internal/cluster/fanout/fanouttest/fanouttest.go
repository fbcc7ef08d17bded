// Package fanouttest lets a test's fake stand for a shard process.
package fanouttest

import (
	"context"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// Caller returns a way to call a fake, with a goroutine for each call.
func Caller(fake wire.ShardsClient) mux.Caller { return &caller{fake: fake} }

// forwarder is a fake that stands for a gateway.
type forwarder interface {
	Forward(context.Context, *wire.ForwardRequest, ...grpc.CallOption) (*wire.ForwardResponse, error)
}

type caller struct {
	fake    wire.ShardsClient
	cancels sync.Map // by *mux.Call
}

func (c *caller) Start(call *mux.Call) {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancels.Store(call, cancel)
	request := decode(call)
	go func() {
		defer cancel()
		answer, err := c.ask(ctx, request)
		_, wanted := c.cancels.LoadAndDelete(call)
		switch {
		case !wanted:
		case err != nil:
			call.Done(nil, err)
		default:
			call.Done(answer.MarshalVT())
		}
	}()
}

// decode returns a copy of a call's request, as its method's handler would get it.
func decode(call *mux.Call) proto.Message {
	method, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(call.Method[1:], "/", ".")))
	kind, _ := protoregistry.GlobalTypes.FindMessageByName(method.(protoreflect.MethodDescriptor).Input().FullName())
	request, encoded := kind.New().Interface(), make([]byte, call.Request.SizeVT())
	_, _ = call.Request.MarshalToSizedBufferVT(encoded) // A test's own request is sound.
	_ = request.(mux.Message).UnmarshalVT(encoded)
	return request
}

func (c *caller) Abandon(call *mux.Call) {
	cancel, running := c.cancels.LoadAndDelete(call)
	if running {
		cancel.(context.CancelFunc)()
	}
}

// IsCutOff asks the fake, if it has such a method.
func (c *caller) IsCutOff() bool {
	link, mayBeCut := c.fake.(interface{ IsCutOff() bool })
	return mayBeCut && link.IsCutOff()
}

func (c *caller) ask(ctx context.Context, request proto.Message) (interface{ MarshalVT() ([]byte, error) }, error) {
	switch req := request.(type) {
	case *wire.SearchRequest:
		return c.fake.Search(ctx, req)
	case *wire.FetchRequest:
		return c.fake.Fetch(ctx, req)
	case *wire.CountRequest:
		return c.fake.Count(ctx, req)
	case *wire.ForwardRequest:
		return c.fake.(forwarder).Forward(ctx, req)
	case *wire.LookupRequest:
		return c.fake.Lookup(ctx, req)
	default:
		return c.fake.Digest(ctx, req.(*wire.DigestRequest))
	}
}
