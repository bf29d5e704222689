// Command openapi is a protoc plugin that describes the API's JSON form in OpenAPI 3.
package main

import (
	"encoding/json"
	"strings"

	"google.golang.org/protobuf/compiler/protogen"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/pluginpb"
)

// enrolService is served by `assay keeper init`, and never by a running keeper.
const enrolService = "EnrolService"

type object = map[string]any

func main() {
	protogen.Options{}.Run(func(plugin *protogen.Plugin) error {
		plugin.SupportedFeatures = uint64(pluginpb.CodeGeneratorResponse_FEATURE_PROTO3_OPTIONAL)
		paths, schemas := downloads(), object{"Error": errorSchema()}
		for _, file := range plugin.Files {
			if file.Generate {
				describe(file, paths, schemas)
			}
		}
		out := json.NewEncoder(plugin.NewGeneratedFile("assay/v1/openapi.json", ""))
		out.SetIndent("", " ")
		return out.Encode(object{
			"openapi": "3.0.3", "paths": paths, "components": object{"schemas": schemas},
			"info": object{"title": "Assay", "version": "1", "description": "A keeper's API. Streams need a Connect or gRPC client, and are not listed."},
		})
	})
}

func describe(file *protogen.File, paths, schemas object) {
	for _, enum := range file.Enums {
		var names []protoreflect.Name
		for _, value := range enum.Values {
			names = append(names, value.Desc.Name())
		}
		schemas[string(enum.Desc.Name())] = object{"type": "string", "enum": names, "description": text(enum.Comments)}
	}
	describeMessages(file.Messages, schemas)
	for _, service := range file.Services {
		if service.Desc.Name() == enrolService {
			continue
		}
		for _, method := range service.Methods {
			if !method.Desc.IsStreamingServer() {
				paths["/"+string(service.Desc.FullName())+"/"+string(method.Desc.Name())] = operations(method)
			}
		}
	}
}

func describeMessages(messages []*protogen.Message, schemas object) {
	for _, message := range messages {
		if message.Desc.IsMapEntry() {
			continue
		}
		properties := object{}
		for _, field := range message.Fields {
			properties[field.Desc.JSONName()] = fieldSchema(field)
		}
		schemas[string(message.Desc.Name())] = object{"type": "object", "properties": properties, "description": text(message.Comments)}
		describeMessages(message.Messages, schemas)
	}
}

func operations(method *protogen.Method) object {
	operation := func(id string) object {
		return object{
			"operationId": id, "tags": []string{method.Parent.GoName}, "description": text(method.Comments),
			"responses": responses(content("application/json", reference(method.Output.Desc.Name()))),
		}
	}
	request := content("application/json", reference(method.Input.Desc.Name()))
	post, get := operation(method.GoName), operation(method.GoName+"Cacheable")
	post["requestBody"] = object{"required": true, "content": request}
	if method.Desc.Options().(*descriptorpb.MethodOptions).GetIdempotencyLevel() != descriptorpb.MethodOptions_NO_SIDE_EFFECTS {
		return object{"post": post}
	}
	get["parameters"] = []object{
		{"name": "encoding", "in": "query", "required": true, "schema": object{"type": "string", "enum": []string{"json"}}},
		{"name": "message", "in": "query", "required": true, "content": request},
		networkParameter(),
	}
	return object{"post": post, "get": get}
}

func networkParameter() object {
	return object{
		"name": "network", "in": "query", "schema": object{"type": "string", "pattern": "^[0-9a-f]{64}$"},
		"description": "The network's ID. Only a URL that has it gets an answer that caches may keep.",
	}
}

func downloads() object {
	paths := object{}
	for extension, mediaType := range map[string]string{"csv": "text/csv", "jsonl": "application/jsonl"} {
		paths["/v1/epochs/{epoch}/results."+extension] = object{"get": object{
			"operationId": "Download" + strings.ToUpper(extension), "tags": []string{"Downloads"},
			"description": "Returns a settled epoch's results, one row a host, with Content-Length and Repr-Digest.",
			"parameters": []object{
				{"name": "epoch", "in": "path", "required": true, "schema": object{"type": "integer", "minimum": 1}},
				networkParameter(),
			},
			"responses": responses(content(mediaType, object{"type": "string"})),
		}}
	}
	return paths
}

func fieldSchema(field *protogen.Field) object {
	var schema object
	switch kind := field.Desc.Kind(); kind {
	case protoreflect.MessageKind:
		schema = object{"allOf": []object{reference(field.Message.Desc.Name())}}
	case protoreflect.EnumKind:
		schema = object{"allOf": []object{reference(field.Enum.Desc.Name())}}
	case protoreflect.BoolKind:
		schema = object{"type": "boolean"}
	case protoreflect.StringKind:
		schema = object{"type": "string"}
	case protoreflect.BytesKind:
		schema = object{"type": "string", "format": "byte"}
	case protoreflect.Int64Kind, protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		// Protobuf's JSON form quotes 64-bit integers.
		schema = object{"type": "string", "pattern": "^-?[0-9]+$"}
	case protoreflect.Int32Kind, protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		schema = object{"type": "integer", "format": "int64"}
	default:
		panic("no OpenAPI type is defined for " + kind.String())
	}
	switch {
	case field.Desc.IsMap():
		schema = object{"type": "object", "additionalProperties": fieldSchema(field.Message.Fields[1])}
	case field.Desc.IsList():
		schema = object{"type": "array", "items": schema}
	}
	if description := text(field.Comments); description != "" {
		schema["description"] = description
	}
	return schema
}

func errorSchema() object {
	word := object{"type": "string"}
	detail := object{"type": "object", "properties": object{"type": word, "value": word, "debug": reference("Refusal")}}
	return object{"type": "object", "properties": object{"code": word, "message": word, "details": object{"type": "array", "items": detail}}}
}

func responses(answer object) object {
	return object{
		"200":     object{"description": "The answer.", "content": answer},
		"default": object{"description": "A refusal.", "content": content("application/json", reference("Error"))},
	}
}

func content(mediaType string, schema object) object {
	return object{mediaType: object{"schema": schema}}
}

func reference(name protoreflect.Name) object { return object{"$ref": "#/components/schemas/" + name} }

func text(comments protogen.CommentSet) string {
	return strings.Join(strings.Fields(string(comments.Leading)), " ")
}
