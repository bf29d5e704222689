package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/csvfile"
)

// jsonFlag gives a reading command its --json flag.
func jsonFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("json", false, "print the result as JSON")
}

// printJSON writes v to standard output. API messages keep the field names of the schema.
func printJSON(cmd *cobra.Command, v any) error {
	if message, ok := v.(proto.Message); ok {
		text, err := messageJSON(message)
		if err != nil {
			return err
		}
		v = text
	}
	encoder := json.NewEncoder(cmd.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}

func messageJSON(message proto.Message) (json.RawMessage, error) {
	text, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return nil, fmt.Errorf("encode the result: %w", err)
	}
	return text, nil
}

// printIgnored says on standard error what a CSV file holds that was not read.
func printIgnored(cmd *cobra.Command, path string, ignored csvfile.Ignored) {
	if ignored.Lines > 0 {
		cmd.PrintErrf("%s: ignored all above the header, which is line %d\n", path, ignored.Lines+1)
	}
	for _, title := range ignored.Columns {
		cmd.PrintErrf("%s: ignored the column %q\n", path, title)
	}
}
