package signing

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// longestShownBytes is the longest field of bytes that is shown whole.
const longestShownBytes = 64

// settings lists those that change, or all if it is not known what they replace.
func (w *words) settings(to, from *pb.Params) {
	w.say("The settings change:")
	fields := to.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		switch now, was := to.ProtoReflect().Get(field), from.ProtoReflect().Get(field); {
		case from == nil:
			w.say("  %s becomes %s", label(field), valueText(field, now))
		case !now.Equal(was):
			w.say("  %s goes from %s to %s", label(field), valueText(field, was), valueText(field, now))
		}
	}
}

// fields gives each field that is set a line, and each item of a list.
func (w *words) fields(m proto.Message) {
	for _, text := range fieldTexts(m.ProtoReflect()) {
		w.say("  %s", text)
	}
}

func fieldTexts(m protoreflect.Message) (texts []string) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case field.IsList():
			for _, item := range itemTexts(field, m.Get(field).List()) {
				texts = append(texts, label(field)+": "+item)
			}
		case m.Has(field):
			texts = append(texts, label(field)+": "+valueText(field, m.Get(field)))
		}
	}
	return texts
}

func itemTexts(field protoreflect.FieldDescriptor, list protoreflect.List) (texts []string) {
	for i := range list.Len() {
		texts = append(texts, valueText(field, list.Get(i)))
	}
	return texts
}

func label(field protoreflect.FieldDescriptor) string {
	return strings.ReplaceAll(strings.TrimSuffix(string(field.Name()), "_ms"), "_", " ")
}

// valueText quotes strings, so that none can pass for a line of the description.
func valueText(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch v := value.Interface().(type) {
	case string:
		return fmt.Sprintf("%q", v)
	case []byte:
		if len(v) > longestShownBytes {
			return fmt.Sprintf("%d bytes with the SHA-256 %x", len(v), sha256.Sum256(v))
		}
		return fmt.Sprintf("%x", v)
	case protoreflect.Message:
		return "(" + strings.Join(fieldTexts(v), ", ") + ")"
	case protoreflect.List:
		return "[" + strings.Join(itemTexts(field, v), ", ") + "]"
	}
	text := value.String()
	if !strings.HasSuffix(string(field.Name()), "_ms") {
		return text
	}
	if duration, err := time.ParseDuration(text + "ms"); err == nil {
		return duration.String()
	}
	return text + " ms"
}
