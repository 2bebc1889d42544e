"""Checks the Dockerfile, the Kubernetes manifests and the dashboard, without Docker or a cluster.

A pod's containers run as local processes. Each volume is a directory with the owner and modes that
the kubelet would give it, and each pod has its own loopback address.
"""

import json
import os
import random
import re
import shlex
import shutil
import subprocess
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

import httpx
import kubernetes_validate
import pytest
import yaml

REPOSITORY_ROOT = Path(__file__).parents[1]
MANIFEST_DIRECTORY = REPOSITORY_ROOT / "deploy/kubernetes"
RESOURCES = {
    (resource["kind"], resource["metadata"]["name"]): resource
    for path in sorted(MANIFEST_DIRECTORY.glob("*.yaml"))
    for resource in yaml.safe_load_all(path.read_text())
}
POD_SPECS = {
    name: resource["spec"].get("template", resource)["spec"]
    for (kind, name), resource in RESOURCES.items()
    if kind in ("Pod", "StatefulSet")
}
DOCKERFILE = (REPOSITORY_ROOT / "Dockerfile").read_text().replace("\\\n", "")
DASHBOARD = json.loads((REPOSITORY_ROOT / "deploy/grafana-dashboard.json").read_text())
QUERIES = [target["expr"] for panel in DASHBOARD["panels"] for target in panel.get("targets", [])]
CARGO_MANIFEST = tomllib.loads((REPOSITORY_ROOT / "Cargo.toml").read_text())
PACKAGE = CARGO_MANIFEST["workspace"]["package"]
TIMEOUT_SECONDS = 180
# Below the ephemeral range, and distinct from the ports of a default localnet.
LOCAL_PORTS = {7100: 17100, 7101: 17101}
IS_ROOT = os.geteuid() == 0


def list_instructions(keyword):
    return re.findall(f"^{keyword} (.*)", DOCKERFILE, re.MULTILINE)


def list_setup_commands(file_name):
    """Return the arguments of each kubectl command in the comments of `file_name`."""
    text = (MANIFEST_DIRECTORY / file_name).read_text()
    return [line.split() for line in re.findall(r"^# {4,}kubectl (.*)", text, re.MULTILINE)]


def set_owner(directory, user_id, group_id):
    if IS_ROOT:
        for path in [directory, *directory.rglob("*")]:
            os.lchown(path, user_id, group_id)


class Pod:
    """A pod of the StatefulSet `name`, with its namespace's objects and the operator's files."""

    def __init__(self, name, directory, binary_directory):
        self.spec = POD_SPECS[name]
        self.directory = directory
        self.binary_directory = binary_directory
        self.ip_address = ".".join(map(str, [127, *random.choices(range(1, 255), k=3)]))
        self.placeholders = {"HOST": self.ip_address}
        self.objects = {}
        self.process = None
        self.token = None
        directory.mkdir()
        directory.chmod(0o755)

    def mount_volume(self, spec, name):
        """Return the directory of the volume `name`, and create it at its first use."""
        volume = next((volume for volume in spec["volumes"] if volume["name"] == name), {})
        claim_name = volume.get("persistentVolumeClaim", {}).get("claimName", name)
        directory = self.directory / f"volume-{claim_name}"
        if directory.exists():
            return directory
        directory.mkdir()
        if source := volume.get("secret") or volume.get("configMap"):
            kind = "secret" if "secret" in volume else "configmap"
            files = self.objects[kind, source.get("secretName") or source["name"]]
            (directory / "..data").mkdir()
            (directory / "..data").chmod(0o755)
            for file_name, content in files.items():
                (directory / "..data" / file_name).write_text(content)
                (directory / "..data" / file_name).chmod(source.get("defaultMode", 0o644) | 0o440)
                (directory / file_name).symlink_to(f"..data/{file_name}")
            mode = 0o755
        else:
            (directory / "lost+found").mkdir()
            mode = 0o2775
        set_owner(directory, 0, spec["securityContext"]["fsGroup"])
        directory.chmod(mode)
        return directory

    def translate_argument(self, spec, container, argument):
        """Replace the mount paths, addresses and placeholders in `argument` by the local ones."""
        replacements = {"0.0.0.0": self.ip_address, **self.placeholders}
        replacements |= {f":{port}": f":{local_port}" for port, local_port in LOCAL_PORTS.items()}
        for mount in container["volumeMounts"]:
            replacements[mount["mountPath"]] = str(self.mount_volume(spec, mount["name"]))
        pattern = "|".join(map(re.escape, replacements))
        return re.sub(pattern, lambda match: replacements[match[0]], argument)

    def start_container(self, spec, container, command=None, **options):
        entrypoint = json.loads(list_instructions("ENTRYPOINT")[-1])
        command = command or container.get("command", entrypoint) + container.get("args", [])
        environment = {"PATH": f"{self.binary_directory}:{os.defpath}"}
        for variable in container.get("env", []):
            reference = variable["valueFrom"]["configMapKeyRef"]
            values = self.objects["configmap", reference["name"]]
            environment[variable["name"]] = values[reference["key"]]
        if IS_ROOT:
            context = spec["securityContext"]
            options["user"], options["group"] = context["runAsUser"], context["runAsGroup"]
            options["extra_groups"] = [context["fsGroup"]]
        arguments = [self.translate_argument(spec, container, word) for word in command]
        return subprocess.Popen(arguments, cwd="/", env=environment, text=True, **options)

    def run_container(self, spec, container, command=None):
        with self.start_container(spec, container, command, stdout=subprocess.PIPE) as process:
            output, _ = process.communicate()
        assert process.returncode == 0, process.args
        return output

    def run_kubectl(self, arguments):
        """Emulate the kubectl commands that change files or objects."""
        spec = POD_SPECS["basalt-setup"]
        [container] = spec["containers"]

        def resolve_path(path):
            if path.startswith("basalt-setup:"):
                return Path(self.translate_argument(spec, container, path.split(":")[1]))
            return self.directory / path

        match arguments:
            case ["exec", "basalt-setup", "--", *command]:
                self.run_container(spec, container, command)
            case ["cp", source, destination]:
                source, destination = resolve_path(source), resolve_path(destination)
                (shutil.copytree if source.is_dir() else shutil.copy)(source, destination)
                context = spec["securityContext"]
                set_owner(destination, context["runAsUser"], context["runAsGroup"])
            case ["create", kind, *_, name, option] if option.startswith("--from-file="):
                paths = resolve_path(option.removeprefix("--from-file=")).iterdir()
                files = {path.name: path.read_text() for path in paths if path.is_file()}
                self.objects[kind, name] = files
            case ["create", kind, name, option]:
                key, value = option.removeprefix("--from-literal=").split("=")
                self.objects[kind, name] = {key: self.placeholders[value]}
            case ["apply", "-f", file_name]:
                assert (MANIFEST_DIRECTORY / file_name).exists()
            case _:
                assert arguments[0] in ("delete", "logs", "wait")

    def run_init_container(self):
        [container] = self.spec["initContainers"]
        return self.run_container(self.spec, container)

    def start_node(self):
        [container] = self.spec["containers"]
        self.process = self.start_container(self.spec, container)

    def stop_node(self):
        if self.process:
            self.process.terminate()
            return self.process.wait(TIMEOUT_SECONDS)
        return None

    def send_request(self, method, path, port=7100, **options):
        scheme = self.spec["containers"][0]["readinessProbe"]["httpGet"].get("scheme", "HTTP")
        url = f"{scheme.lower()}://{self.ip_address}:{LOCAL_PORTS[port]}{path}"
        if self.token:
            options["headers"] = {"Authorization": f"Bearer {self.token}"}
        # Without verification, the client does not load the root certificates for each request.
        options |= {"timeout": TIMEOUT_SECONDS, "trust_env": False, "verify": False}
        return httpx.request(method, url, **options)

    def wait_for_probes(self):
        [container] = self.spec["containers"]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}

        def is_passing(probe):
            assert self.process.poll() is None, f"{self.process.args} has exited"
            try:
                return self.send_request("GET", probe["path"], ports[probe["port"]]).is_success
            except httpx.ConnectError:
                return False

        for name in ("startupProbe", "livenessProbe", "readinessProbe"):
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while not is_passing(container[name]["httpGet"]):
                assert time.monotonic() < deadline, f"{name} of {self.directory.name} timed out"
                time.sleep(0.1)


@pytest.fixture
def create_pod(basalt_binary):
    """Return a function that creates a pod, whose node is stopped when the test ends."""
    with ExitStack() as stack:
        # The pods' user can access neither pytest's directories nor, possibly, the checkout.
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        directory.chmod(0o755)
        Path(shutil.copy(basalt_binary, directory / "basalt")).chmod(0o755)

        def create_named_pod(name, index):
            pod = Pod(name, directory / f"{name}-{index}", directory)
            stack.callback(pod.stop_node)
            return pod

        yield create_named_pod


def create_bundle(basalt_binary, directory, validators):
    """Write `directory`/bundle from the descriptors of `validators`, and return the chain id."""

    def run_basalt(command):
        return subprocess.check_output([basalt_binary, *command.split()], cwd=directory, text=True)

    key = run_basalt("key generate registrar.key").strip()
    rows = [f"{pod.directory}/descriptor.json,100,{pod.directory.name}" for pod in validators]
    (directory / "validators.csv").write_text("\n".join(["descriptor,stake,region", *rows]))
    (directory / "currencies.csv").write_text(f"code,decimals,supply,treasury_key\nUSD,2,9,{key}")
    (directory / "balances.csv").write_text(f"account,public_key,currency,amount\n0,{key},USD,1")
    output = run_basalt(
        f"genesis create --name deployment --shards 4 --registrar-key {key} --output bundle "
        "--validators validators.csv --currencies currencies.csv --balances balances.csv "
        "--block-interval-ms 500"
    )
    return re.search("[0-9a-f]{64}", output)[0]


def wait_for_dashboard_metrics(pods, chain_id):
    """Wait until `pods` export every metric of the dashboard. One shard must be stalled."""
    variables = [variable["query"] for variable in DASHBOARD["templating"]["list"]]
    text = " ".join(QUERIES + variables)
    # Prometheus itself generates `up`.
    missing_names = set(re.findall(r"(\w+)\{", text) + re.findall(r"basalt_\w+", text)) - {"up"}
    assert len(missing_names) > 20
    transaction = {"from": "BP98-0", "nonce": "0", "signature": "00" * 64}
    transaction["operation"] = {
        "type": "transfer",
        "to": "BP95-1",
        "currency": "USD",
        "amount": "1",
    }
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while missing_names:
        assert time.monotonic() < deadline, f"no node exports {sorted(missing_names)}"
        for pod in pods:
            metrics = pod.send_request("GET", "/metrics").text
            missing_names -= set(re.findall(r"^\w+", metrics, re.MULTILINE))
            # Counters with labels appear with their first event, here an invalid signature.
            height = int(re.search(r"^basalt_height (\d+)", metrics, re.MULTILINE)[1])
            body = {
                "chain_id": chain_id,
                "transaction": transaction | {"expiry_height": height + 50},
            }
            pod.send_request("POST", "/v1/transactions", json=body)
        time.sleep(0.2)


def create_token(basalt_binary, gateway):
    """Write the gateway's access file, and return a token for its metrics."""
    (gateway.directory / "access").mkdir()
    for command in (
        "key generate issuer.key",
        "token trust --key issuer.key --access-file access/access.json",
        "token create --key issuer.key --network bundle/network.json --subject test --role monitor",
    ):
        output = subprocess.check_output([basalt_binary, *command.split()], cwd=gateway.directory)
    return output.decode().strip()


def test_pods_start_a_chain_and_export_the_dashboard_metrics(
    basalt_binary, create_pod, certificate_directory, promtool_path, tmp_path
):
    # The 4 replicas of a shard must hold under a third of stake, because the test stops them.
    validators = [create_pod("basalt-validator", index) for index in range(16)]
    gateway = create_pod("basalt-gateway", 0)
    pods = [*validators, gateway]
    commands = list_setup_commands("validator-setup.yaml")
    second_step_index = [command[0] for command in commands].index("create") + 1
    for pod in validators:
        for command in commands[:second_step_index]:
            pod.run_kubectl(command)
    chain_id = create_bundle(basalt_binary, tmp_path, validators)
    for pod in pods:
        (pod.directory / "bundle").symlink_to(tmp_path / "bundle")
        pod.placeholders["HASH"] = chain_id
    (gateway.directory / "tls").symlink_to(certificate_directory)
    token = create_token(basalt_binary, gateway)
    for command in list_setup_commands("gateway.yaml"):
        gateway.run_kubectl(command)
    gateway_key = gateway.run_init_container().split()[-1]
    last_shard_replicas = []
    for pod in validators:
        for command in commands[second_step_index:]:
            pod.run_kubectl(command)
        pod.placeholders["allowed_observers=[]"] = f'allowed_observers=["{gateway_key}"]'
        output = pod.run_init_container()
        assert "no record" not in output
        if "shards [3]" in output:
            last_shard_replicas.append(pod)
    for pod in pods:
        pod.start_node()
    for pod in pods:
        pod.wait_for_probes()
    assert gateway.send_request("GET", "/metrics").status_code == 401
    gateway.token = token
    command = [basalt_binary, "node", f"--home={gateway.directory}/volume-storage/home"]
    assert gateway.stop_node() == 0
    command.append(f"--set=api.listen_address=0.0.0.0:{LOCAL_PORTS[7100]}")
    refusal = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert refusal.returncode == 1
    assert "set api.access_file" in refusal.stderr
    gateway.start_node()
    gateway.wait_for_probes()

    # A chunk is certain to be omitted only if no replica of its shard runs.
    *restarted_pods, replaced_pod = last_shard_replicas
    assert [pod.stop_node() for pod in last_shard_replicas] == [0] * 4
    wait_for_dashboard_metrics([pod for pod in pods if pod not in last_shard_replicas], chain_id)
    for pod in pods:
        if pod not in last_shard_replicas:
            metrics = pod.send_request("GET", "/metrics").content
            subprocess.run([promtool_path, "check", "metrics"], input=metrics, check=True)

    # A restart reuses the home.
    assert gateway.stop_node() == 0
    assert gateway.run_init_container().split()[-1] == gateway_key
    assert [pod.run_init_container() for pod in restarted_pods] == [""] * 3
    for pod in (*restarted_pods, gateway):
        pod.start_node()
    for pod in (*restarted_pods, gateway):
        pod.wait_for_probes()

    # Keys that have voted must not get an empty vote record on a new volume.
    shutil.rmtree(replaced_pod.directory / "volume-basalt-validator")
    for command in commands[second_step_index:]:
        replaced_pod.run_kubectl(command)
    assert "no record" in replaced_pod.run_init_container()
    replaced_pod.start_node()
    replaced_pod.wait_for_probes()


@pytest.mark.parametrize("key", RESOURCES, ids="/".join)
def test_resource_matches_the_kubernetes_schema(key):
    assert kubernetes_validate.validate(RESOURCES[key], "1.29", strict=True) == "1.29"


@pytest.mark.parametrize("name", POD_SPECS)
def test_pod_runs_the_current_image_as_its_user(name):
    spec = POD_SPECS[name]
    context = spec["securityContext"]
    assert list_instructions("USER") == [f"{context['runAsUser']}:{context['runAsGroup']}"]
    assert context["runAsUser"] != 0
    for container in spec.get("initContainers", []) + spec["containers"]:
        assert container["image"] == f"basalt:{PACKAGE['version']}"
        mount_paths = [mount["mountPath"] for mount in container["volumeMounts"]]
        assert not any(path.startswith("/var/lib/basalt/") for path in mount_paths)


def test_only_one_pod_can_run_a_validator():
    assert RESOURCES["StatefulSet", "basalt-validator"]["spec"]["replicas"] == 1
    volume = POD_SPECS["basalt-validator"]["volumes"][0]
    claim = RESOURCES["PersistentVolumeClaim", volume["persistentVolumeClaim"]["claimName"]]
    assert claim["spec"]["accessModes"] == ["ReadWriteOncePod"]


@pytest.mark.parametrize("role", ["validator", "gateway"])
def test_services_and_policy_select_their_pods(role):
    name = f"basalt-{role}"
    labels = RESOURCES["StatefulSet", name]["spec"]["template"]["metadata"]["labels"]
    assert RESOURCES["NetworkPolicy", name]["spec"]["podSelector"]["matchLabels"] == labels
    [container] = POD_SPECS[name]["containers"]
    expected_ports = {(port["name"], port["protocol"]) for port in container["ports"]}
    service_ports = set()
    for (kind, service_name), resource in RESOURCES.items():
        if kind == "Service" and service_name.startswith(name):
            spec = resource["spec"]
            assert spec["selector"] == labels
            ports = {(port["targetPort"], port["protocol"]) for port in spec["ports"]}
            service_ports |= ports
            if spec.get("type") == "LoadBalancer":
                assert ports == {("peer-tcp", "TCP"), ("peer-udp", "UDP")}
                assert spec["publishNotReadyAddresses"]
    assert service_ports == expected_ports


def test_build_context_has_the_workspace(tmp_path):
    lines = (REPOSITORY_ROOT / ".dockerignore").read_text().splitlines()
    first_pattern, *exceptions = [line for line in lines if not line.startswith("#")]
    assert first_pattern == "*"
    for path in (exception.removeprefix("!") for exception in exceptions):
        source, destination = REPOSITORY_ROOT / path, tmp_path / path
        destination.parent.mkdir(parents=True, exist_ok=True)
        (shutil.copytree if source.is_dir() else shutil.copy)(source, destination)
    # Unlike a build, this only loads every member and checks Cargo.lock against them.
    subprocess.run(["cargo", "tree", "--locked", "--depth=0"], cwd=tmp_path, check=True)


def test_dockerfile_commands_use_existing_files_and_options(basalt_binary):
    assert list_instructions("FROM")[0] == f"rust:{PACKAGE['rust-version']}-bookworm AS build"
    build_command = shlex.split(list_instructions("RUN")[0])
    [binary_name] = [binary["name"] for binary in CARGO_MANIFEST["bin"]]
    assert build_command[-2:] == ["--bin", binary_name]
    assert "--release" in build_command
    binary_path = f"{list_instructions('WORKDIR')[0]}/target/release/{binary_name}"
    assert list_instructions("COPY")[-1] == f"--from=build {binary_path} /usr/local/bin/basalt"
    node_command = [basalt_binary, *json.loads(list_instructions("CMD")[-1])]
    for command in (build_command, node_command):
        # Both programs reject an unknown option that precedes --help.
        subprocess.run([*command, "--help"], check=True)


def test_dashboard_queries_parse(promtool_path, tmp_path):
    rules = [
        {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(QUERIES)
    ]
    rule_file = tmp_path / "rules.yml"
    rule_file.write_text(yaml.safe_dump({"groups": [{"name": "dashboard", "rules": rules}]}))
    output = subprocess.check_output([promtool_path, "check", "rules", rule_file], text=True)
    assert f"{len(QUERIES)} rules found" in output


def test_setup_restricts_the_umask_before_it_copies_the_keys():
    text = (MANIFEST_DIRECTORY / "validator-setup.yaml").read_text()
    assert re.search(r"^# {4,}umask 077\b.*kubectl cp \S+/keys ", text, re.MULTILINE | re.DOTALL)


@pytest.mark.parametrize(("is_synchronized", "expected_seconds"), [("yes", 0), ("no", 180)])
def test_unit_waits_for_the_clock_once_and_with_a_limit(
    tmp_path, is_synchronized, expected_seconds
):
    unit = (REPOSITORY_ROOT / "deploy/basalt.service").read_text()
    assert not re.search(r"^(Wants|After)=.*time", unit, re.MULTILINE)
    [command] = re.findall(r"^ExecStartPre=-(.*)", unit, re.MULTILINE)
    log_file = tmp_path / "sleep.log"
    log_file.touch()
    for name, script in [
        ("timedatectl", f"echo NTPSynchronized={is_synchronized}"),
        ("sleep", f"echo $1 >> {log_file}"),
    ]:
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "RUNTIME_DIRECTORY": str(tmp_path)}
    for _ in ("start", "restart"):
        subprocess.run(shlex.split(command.replace("$$", "$")), env=environment, check=True)
        assert sum(map(int, log_file.read_text().split())) == expected_seconds
