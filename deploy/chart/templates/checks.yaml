{{- $names := list }}
{{- $zones := list }}
{{- range .Values.groups }}
{{- if has .name $names }}{{ fail (printf "two groups are named %s" .name) }}{{ end }}
{{- $names = append $names .name }}
{{- $zones = append $zones (.zone | default "") | uniq }}
{{- if gt (int64 .first) (add1 .last) }}{{ fail (printf "group %s: first may be last + 1 at most" .name) }}{{ end }}
{{- $group := . }}
{{- with lookup "apps/v1" "StatefulSet" $.Release.Namespace .name }}
{{- $first := dig "ordinals" "start" 0 .spec | int64 }}
{{- if or (lt (int64 $group.first) $first) (lt (add1 $group.last) (add $first .spec.replicas)) }}
{{- fail (printf "group %s has the nodes %d to %d, and neither number may fall, because a removed node's id never returns. To remove nodes, drain the first ones and raise first" $group.name $first (sub (add $first .spec.replicas) 1)) }}
{{- end }}
{{- end }}
{{- end }}
{{- if and (compact $zones) (or (has "" $zones) (lt (len $zones) 3)) }}
{{- fail "give every group a zone, with three zones or more, or give none a zone. Losing one of two zones could take most of the voters" }}
{{- end }}
{{- if and .Values.job.configMap (not .Values.job.jar) }}{{ fail "job.configMap needs job.jar, the jar's key in it" }}{{ end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace "" }}
{{- range .items }}
{{- if and (eq (dig "matchLabels" "app" "" .spec.selector) "tidetable") (gt (int64 .spec.replicas) 0) (not (has .metadata.name $names)) }}
{{- fail (printf "group %s still has nodes. Drain them, and raise its first past its last, before you leave it out" .metadata.name) }}
{{- end }}
{{- end }}
{{- end }}
