{{/* The flags of `swapline serve` for a role. */}}
{{- define "swapline.flags" -}}
{{- $values := .root.Values }}
{{- $scheme := include "swapline.scheme" .root }}
{{- $domain := include "swapline.domain" .root }}
{{- $voters := list }}
{{- $urls := list }}
{{- range until (int $values.voters.count) }}
  {{- $name := printf "%s-%d" $.root.Release.Name . }}
  {{- $url := printf "%s://%s.%s:2380" $scheme $name $domain }}
  {{- $voters = append $voters (printf "%s=%s" $name $url) }}
  {{- $urls = append $urls $url }}
{{- end -}}
- --name=$(POD)
- --zone=$(ZONE)
- --data-dir=/var/lib/swapline/data
- --store-id={{ $values.storeID }} # so empty volumes found no store
- --listen-client-urls={{ $scheme }}://0.0.0.0:2379
- --listen-peer-urls={{ $scheme }}://0.0.0.0:2380
- --listen-metrics-urls=http://0.0.0.0:2381
- --advertise-client-urls={{ $scheme }}://$(POD).{{ $domain }}:2379
- --initial-advertise-peer-urls={{ $scheme }}://$(POD).{{ $domain }}:2380
{{- if eq .role "voter" }}
- --initial-cluster={{ join "," $voters }}
{{- else }}
- --follow={{ join "," $urls }}
{{- end }}
{{- if has .role (list "voter" "spare") }}
- --counter-dir=/var/lib/counter
{{- end }}
{{- if and $values.spares.count (has .role (list "voter" "spare")) }}
- --spare # a voter that was replaced comes back as one
- --spare-after={{ $values.spares.after }}
{{- end }}
{{- if eq .role "archiver" }}
- --archive=/var/lib/archive
- --archive-retention={{ $values.archive.retention }}
{{- end }}
{{- if $values.tls.enabled }}
- --cert-file=/etc/tls/client/tls.crt
- --key-file=/etc/tls/client/tls.key
- --trusted-ca-file=/etc/tls/client/ca.crt
- --peer-cert-file=/etc/tls/peer/tls.crt
- --peer-key-file=/etc/tls/peer/tls.key
- --peer-trusted-ca-file=/etc/tls/peer/ca.crt
{{- if not (hasKey $values.settings "client-cert-auth") }}
- --client-cert-auth
{{- end }}
{{- end }}
{{- range $flag, $value := $values.settings }}
- {{ printf "--%s=%s" $flag (include "swapline.text" $value) | quote }}
{{- end }}
{{- end }}
