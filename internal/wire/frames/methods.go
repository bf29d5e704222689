package frames

import (
	"context"
	"reflect"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// Method is one unary procedure of a service's handler.
type Method struct{ function reflect.Value }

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
			m["/"+service+"/"+name] = Method{reflect.ValueOf(handler).MethodByName(name)}
		}
	}
}

// NewRequest returns an empty request of the method's type.
func (m Method) NewRequest() proto.Message {
	return reflect.New(m.function.Type().In(1).Elem()).Interface().(proto.Message)
}

// Call runs the method.
func (m Method) Call(ctx context.Context, request proto.Message) (proto.Message, error) {
	results := m.function.Call([]reflect.Value{reflect.ValueOf(&ctx).Elem(), reflect.ValueOf(request)})
	err, _ := results[1].Interface().(error)
	return results[0].Interface().(proto.Message), err
}
