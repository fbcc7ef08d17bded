{{/* The prefix of every name. It leaves room for a role, and for the hash that a StatefulSet adds to a label. */}}
{{- define "spur.name" -}}
{{- $name := ternary .Release.Name (printf "%s-spur" .Release.Name) (contains "spur" .Release.Name) -}}
{{- if gt (len $name) 44 }}{{ fail "the release's name is too long for the names of its pods" }}{{ end -}}
{{- $name -}}
{{- end }}

{{- define "spur.zone" -}}
- name: ZONE
  valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
{{- end }}

{{- define "spur.confined" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL]}
{{- end }}

{{/* The templates below take a dict of the root and a role. */}}

{{- define "spur.selector" -}}
app.kubernetes.io/name: spur
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "spur.pods" -}}
{{ (get .root.Values .role).pods | int }}
{{- end }}

{{/* What follows a pod's name in DNS. */}}
{{- define "spur.domain" -}}
{{ include "spur.name" .root }}-{{ .role }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* Each pod's address at .port, separated by commas, and after its name if .named is set. */}}
{{- define "spur.addresses" -}}
{{- range $i := until (include "spur.pods" . | int) -}}
{{- $pod := printf "%s-%s-%d" (include "spur.name" $.root) $.role $i -}}
{{ if $i }},{{ end }}{{ if $.named }}{{ $pod }}={{ end }}{{ $pod }}.{{ include "spur.domain" $ }}:{{ $.port }}
{{- end -}}
{{- end }}

{{/* A third of the pods, rounded up. It never falls, since the pods that stay when some are removed may lie unevenly. */}}
{{- define "spur.mostInZone" -}}
{{- $before := dig "spec" "template" "spec" "topologySpreadConstraints" (list (dict "maxSkew" 1)) (.running | default dict) | first -}}
{{- max (div (add .pods 2) 3) $before.maxSkew -}}
{{- end }}
