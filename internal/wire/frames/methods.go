package frames

import (
	"context"
	"reflect"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// Method is one procedure of a service's handler. It has a function, or else a stream.
type Method struct {
	newRequest func() proto.Message
	function   reflect.Value
	stream     func(ctx context.Context, request proto.Message, send func(proto.Message) error) error
}

// Methods are the procedures that a server takes in frames, by path.
type Methods map[string]Method

// Add adds the unary procedures of a service of the schema. The handler must implement its generated interface.
func (m Methods) Add(service string, handler any) {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service))
	if err != nil {
		panic(err)
	}
	methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		if !method.IsStreamingClient() && !method.IsStreamingServer() {
			name := string(method.Name())
			function := reflect.ValueOf(handler).MethodByName(name)
			newRequest := func() proto.Message { return reflect.New(function.Type().In(1).Elem()).Interface().(proto.Message) }
			m["/"+service+"/"+name] = Method{newRequest: newRequest, function: function}
		}
	}
}

// NewRequest returns an empty request of the method's type.
func (m Method) NewRequest() proto.Message { return m.newRequest() }

// Call runs the method. A stream gives its parts to send, and then has no response.
func (m Method) Call(ctx context.Context, request proto.Message, send func(proto.Message) error) (proto.Message, error) {
	if m.stream != nil {
		return nil, m.stream(ctx, request, send)
	}
	results := m.function.Call([]reflect.Value{reflect.ValueOf(&ctx).Elem(), reflect.ValueOf(request)})
	err, _ := results[1].Interface().(error)
	return results[0].Interface().(proto.Message), err
}
