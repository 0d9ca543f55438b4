{{- if not .Values.task }}
{{- range $role, $count := include "swapline.counts" . | fromYaml }}
{{- $this := dict "root" $ "role" $role }}
{{- $mayVote := has $role (list "voter" "spare") }}
{{- $ships := and (eq $role "archiver") $.Values.archive.bucket }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ ternary $.Release.Name (printf "%s-%s" $.Release.Name $role) (eq $role "voter") | quote }}
  labels: {{- include "swapline.roleLabels" $this | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-peers
  replicas: {{ $count }}
  podManagementPolicy: Parallel # initial voters wait for each other
  # With Parallel, a rolling update would delete one pod while another is unready. The script `roll` evicts them instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "swapline.roleLabels" $this | nindent 6 }}
  template:
    metadata:
      labels: {{- include "swapline.roleLabels" $this | nindent 8 }}
      {{- with $.Values.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      {{- include "swapline.pod" $this | nindent 6 }}
      containers:
        - name: swapline
          {{- include "swapline.container" $ | nindent 10 }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: ZONE # Kubernetes copies it from the node, since 1.35
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: RUNTIME_DIRECTORY, value: /run/swapline}
          args:
            - serve
            {{- include "swapline.flags" $this | nindent 12 }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          startupProbe: # an upgrade may convert the file before the ports open
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson $.Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/swapline}
            - {name: runtime, mountPath: /run/swapline}
            {{- if $mayVote }}
            - {name: counter, mountPath: /var/lib/counter}
            {{- end }}
            {{- if eq $role "archiver" }}
            - {name: archive, mountPath: /var/lib/archive}
            {{- end }}
            {{- if $.Values.tls.enabled }}
            - {name: client-tls, mountPath: /etc/tls/client}
            - {name: peer-tls, mountPath: /etc/tls/peer}
            {{- end }}
            {{- range $i, $secret := $.Values.extraSecrets }}
            - {name: extra-{{ $i }}, mountPath: /etc/swapline/{{ $secret }}}
            {{- end }}
        {{- if $ships }}
        - name: shipper
          {{- include "swapline.container" $ | nindent 10 }}
          env:
            - {name: SSL_CERT_FILE, value: /etc/bucket/ca.crt}
          args:
            - archive
            - ship
            - /var/lib/archive
            - {{ quote $.Values.archive.bucket }}
            {{- include "swapline.bucketFlags" $ | nindent 12 }}
            - --encrypt-to=/etc/bucket/backup.pub
            - --retention={{ $.Values.archive.bucketRetention }}
            - --listen-metrics=0.0.0.0:2382
          ports:
            - {name: shipping, containerPort: 2382}
          resources: {{ toJson $.Values.archive.shipperResources }}
          volumeMounts:
            - {name: archive, mountPath: /var/lib/archive, readOnly: true}
            - {name: bucket, mountPath: /etc/bucket}
        {{- end }}
      volumes:
        # A counter here proves the disk when the container restarts.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 4Mi}
        {{- if $.Values.tls.enabled }}
        - name: client-tls
          secret: {secretName: {{ quote $.Values.tls.clientSecret }}}
        - name: peer-tls
          secret: {secretName: {{ quote $.Values.tls.peerSecret }}}
        {{- end }}
        {{- range $i, $secret := $.Values.extraSecrets }}
        - name: extra-{{ $i }}
          secret: {secretName: {{ quote $secret }}}
        {{- end }}
        {{- if $ships }}
        {{- include "swapline.bucketVolume" $ | nindent 8 }}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "swapline.claim" (dict "root" $ "size" $.Values.dataSize) | nindent 8 }}
    {{- if $mayVote }}
    # A counter here exposes a data volume that was rolled back.
    - metadata: {name: counter}
      spec: {{- include "swapline.claim" (dict "root" $ "size" $.Values.voters.counterSize) | nindent 8 }}
    {{- end }}
    {{- if eq $role "archiver" }}
    - metadata: {name: archive}
      spec: {{- include "swapline.claim" (dict "root" $ "size" $.Values.archive.size) | nindent 8 }}
    {{- end }}
{{- end }}
{{- end }}
