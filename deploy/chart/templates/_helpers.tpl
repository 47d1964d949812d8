{{/* Every node's address. The groups take turns, since the first five seeds become the voters. */}}
{{- define "tidetable.seeds" -}}
{{- $longest := 0 }}
{{- range .Values.groups }}{{ $longest = max $longest (sub (add1 .last) .first) }}{{ end }}
{{- $seeds := list }}
{{- range $turn := until (int $longest) }}
{{- range $.Values.groups }}
{{- if le (add .first $turn) (int64 .last) }}
{{- $seeds = append $seeds (printf "%s-%d.nodes.%s.svc:7400" .name (add .first $turn) $.Release.Namespace) }}
{{- end }}
{{- end }}
{{- end }}
{{- if lt (len $seeds) 5 }}{{ fail (printf "a cluster needs five nodes, and the groups have %d" (len $seeds)) }}{{ end }}
{{- join "," $seeds }}
{{- end }}

{{/* One argument, from a list of its start and its value. Helm reads numbers as floats, and Kubernetes expands $(NAME). */}}
{{- define "tidetable.argument" -}}
{{- $value := last . }}
{{- if kindIs "float64" $value }}{{ $value = int64 $value }}{{ end }}
{{- printf "%s=%v" (first .) $value | replace "$" "$$" | toJson }}
{{- end }}
