package agree

import (
	"testing"

	"google.golang.org/protobuf/reflect/protoregistry"
)

func TestOnlyNumbersOfTheSchemaCountAsMoving(t *testing.T) {
	for name := range moving {
		if _, err := protoregistry.GlobalFiles.FindDescriptorByName(name); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
