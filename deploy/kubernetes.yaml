# A cluster of three pods or more. docs/kubernetes.md says what to make first.
# For a new cluster, run `cutwater init` once, in cutwater-0. Never put that in this file.
apiVersion: v1
kind: Service
metadata:
  name: cutwater
spec:
  clusterIP: None
  # No pod is ready before it has reached the others.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: cutwater }
  ports:
    - { name: http, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cutwater
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: cutwater }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cutwater
spec:
  serviceName: cutwater
  replicas: 3
  # The first pod would otherwise wait for the others, and they for it. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app.kubernetes.io/name: cutwater }
  template:
    metadata:
      labels: { app.kubernetes.io/name: cutwater }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: cutwater }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: cutwater }
      containers:
        - name: cutwater
          image: localhost/cutwater:0.8.0
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
          command:
            - sh
            - -c
            - |
              domain=cutwater.$NAMESPACE.svc
              a=cutwater-0.$domain b=cutwater-1.$domain c=cutwater-2.$domain
              case $POD in
              cutwater-[012]) set -- /etc/cutwater/network/network.toml --hosts "$a,$b,$c" --gateways 3 ;;
              *) set -- --join "http://$a:7400,http://$b:7400,http://$c:7400" ;;
              esac
              exec cutwater up "$@" --host "$POD.$domain" --data /var/lib/cutwater/data \
                --secret-file /etc/cutwater/secret/secret --admin-port 7399 --log-json
          ports:
            - { name: admin, containerPort: 7399 }
            - { name: http, containerPort: 7400 }
          livenessProbe:
            httpGet: { path: /livez, port: admin }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: admin }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          lifecycle:
            preStop:
              # Readiness is seconds old, and allows a standby to lag. The pod stops after 30 s whatever the answer.
              exec:
                command: [curl, --fail, --silent, --max-time, "2", --retry, "30", --retry-delay, "1",
                  --retry-max-time, "30", "http://127.0.0.1:7399/stoppable"]
          resources:
            requests: { cpu: "2", memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/cutwater }
            - { name: network, mountPath: /etc/cutwater/network, readOnly: true }
            - { name: secret, mountPath: /etc/cutwater/secret, readOnly: true }
      volumes:
        - { name: network, configMap: { name: cutwater-network } }
        - { name: secret, secret: { secretName: cutwater, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 50Gi }
