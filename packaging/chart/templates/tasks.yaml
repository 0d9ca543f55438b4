{{- /*
These are created once, by hand, and are no part of a release. If a tool applied them again after
the volumes were lost, an empty or an old store would take the place of the real one.
*/}}
{{- if .Values.task }}
{{- $this := dict "root" . "role" "task" }}
{{- $restores := eq .Values.task "restore" }}
{{- range until (ternary (int .Values.voters.count) 1 $restores) }}
{{- $voter := printf "%s-%d" $.Release.Name . }}
{{- /* A volume may be tied to the zone or node where it is first used, so the job mounts both of the voter's. */}}
{{- range $volume, $size := dict "data" $.Values.dataSize "counter" $.Values.voters.counterSize }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $volume }}-{{ $voter }} # the StatefulSet finds it by this name
  namespace: {{ quote $.Release.Namespace }}
  labels: {{- include "swapline.roleLabels" (dict "root" $ "role" "voter") | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "swapline.claim" (dict "root" $ "size" $size) | nindent 2 }}
{{- end }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $voter }}-{{ $.Values.task }}
  namespace: {{ quote $.Release.Namespace }}
  labels: {{- include "swapline.roleLabels" $this | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "swapline.roleLabels" $this | nindent 8 }}
    spec:
      restartPolicy: Never
      {{- include "swapline.pod" $this | nindent 6 }}
      containers:
        - name: {{ $.Values.task }}
          {{- include "swapline.container" $ | nindent 10 }}
          {{- if $restores }}
          env:
            - {name: SSL_CERT_FILE, value: /etc/bucket/ca.crt}
          args:
            - snapshot
            - restore
            - {{ $.Values.restore.bucket | default $.Values.archive.bucket | quote }}
            {{- include "swapline.bucketFlags" $ | nindent 12 }}
            - --decrypt-with=/etc/restore/backup.key
            - {{ printf "--until=%s" (include "swapline.text" $.Values.restore.until) | quote }}
            {{- with $.Values.restore.cluster }}
            - --cluster={{ . }}
            {{- end }}
            - --scratch=/var/lib/swapline
            - --name={{ $voter }}
          {{- else }}
          args:
            - init
            - --store-id={{ $.Values.storeID }}
          {{- end }}
            - --data-dir=/var/lib/swapline/data
          resources: {{ toJson $.Values.resources }} # a voter's, so that the volume is made where one fits
          volumeMounts:
            - {name: data, mountPath: /var/lib/swapline}
            - {name: counter, mountPath: /var/lib/counter}
            {{- if $restores }}
            - {name: bucket, mountPath: /etc/bucket}
            - {name: key, mountPath: /etc/restore}
            {{- end }}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-{{ $voter }}}
        - name: counter
          persistentVolumeClaim: {claimName: counter-{{ $voter }}}
        {{- if $restores }}
        {{- include "swapline.bucketVolume" $ | nindent 8 }}
        - name: key
          secret: {secretName: {{ quote $.Values.restore.secret }}}
        {{- end }}
{{- end }}
{{- end }}
