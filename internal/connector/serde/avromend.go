package serde

import (
	"encoding/json"
	"slices"
)

// mendAvro takes out of a schema what registries accept and the parser doesn't, where that has no bearing on how a record is written.
func mendAvro(text string) string {
	var schema any
	if json.Unmarshal([]byte(text), &schema) != nil {
		return text
	}
	mendAvroType(schema)
	mended, _ := json.Marshal(schema)
	return string(mended)
}

func mendAvroType(node any) {
	switch node := node.(type) {
	case []any:
		for _, part := range node {
			mendAvroType(part)
		}
	case map[string]any:
		delete(node, "default")
		if node["logicalType"] == "decimal" {
			mendDecimal(node)
		}
		fields, _ := node["fields"].([]any)
		dropTakenAliases(fields)
		for _, key := range []string{"type", "fields", "items", "values"} {
			mendAvroType(node[key])
		}
	}
}

// mendDecimal keeps the scale, without which the bytes would read as text.
func mendDecimal(node map[string]any) {
	scale, _ := node["scale"].(float64)
	precision, _ := node["precision"].(float64)
	node["precision"] = max(precision, scale, 1)
	if size, fixed := node["size"].(float64); fixed {
		node["precision"] = max(min(precision, 2*size), scale, 1)
	}
}

func dropTakenAliases(fields []any) {
	var names []string
	for _, field := range fields {
		field, _ := field.(map[string]any)
		name, _ := field["name"].(string)
		names = append(names, name)
	}
	for _, field := range fields {
		field, _ := field.(map[string]any)
		if aliases, ok := field["aliases"].([]any); ok {
			field["aliases"] = slices.DeleteFunc(aliases, func(alias any) bool {
				name, _ := alias.(string)
				return slices.Contains(names, name)
			})
		}
	}
}
