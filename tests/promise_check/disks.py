"""File systems in image files, which can lose their unsynced writes or run out of space.

Needs root, `mkfs.ext4` and the private mount namespace of links.py, whose end unmounts them.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path

IMAGE_BYTES = 2 << 30  # The file is sparse.
FS_IOC_SHUTDOWN, SHUTDOWN_NO_LOG_FLUSH = 0x8004587D, 2
UNMOUNT_TIMEOUT_SECONDS = 20


class Disk:
    def __init__(self, mount_point: Path, image: Path) -> None:
        """Move the files of the directory `mount_point` to a new file system in `image`."""
        self.mount_point, self.image = mount_point, image
        with image.open("wb") as image_file:
            image_file.truncate(IMAGE_BYTES)
        options = ["-q", "-m", "0", "-N", "20000", "-J", "size=8", "-d", mount_point]
        subprocess.run(["mkfs.ext4", *options, image], check=True)
        shutil.rmtree(mount_point)
        mount_point.mkdir()
        self.mount_image()
        mount_point.chmod(0o700)
        self.verify_write_loss()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image, self.mount_point], check=True)

    def unmount_image(self) -> None:
        deadline = time.monotonic() + UNMOUNT_TIMEOUT_SECONDS
        while subprocess.run(
            ["umount", self.mount_point], capture_output=True, check=False
        ).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.mount_point} is still in use")
            time.sleep(0.1)

    def sync_files(self) -> None:
        subprocess.run(["sync", "--file-system", self.mount_point], check=True)

    def measure_file_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.mount_point.rglob("*") if path.is_file())

    def discard_unsynced_writes(self) -> int:
        """Stop the writeback without a journal flush, remount, and return the lost file bytes."""
        byte_count = self.measure_file_bytes()
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            # The ioctl must never reach a file system other than that of `image`.
            device = os.fstat(descriptor).st_dev
            device_directory = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
            if not self.image.samefile(
                (device_directory / "loop/backing_file").read_text().strip()
            ):
                raise RuntimeError(f"{self.mount_point} is not backed by {self.image}")
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_NO_LOG_FLUSH))
        finally:
            os.close(descriptor)
        self.unmount_image()
        self.mount_image()
        return max(0, byte_count - self.measure_file_bytes())

    def verify_write_loss(self) -> None:
        path = self.mount_point / "probe"
        with path.open("wb", buffering=0) as probe:
            probe.write(b"synced")
            os.fsync(probe.fileno())
            probe.write(b" unsynced" * 1000)
        self.discard_unsynced_writes()
        if (content := path.read_bytes()) != b"synced":
            raise RuntimeError(f"expected b'synced' after a power loss, got {content[:30]!r}")
        path.unlink()

    def fill_space(self, free_bytes: int) -> None:
        """Allocate all but `free_bytes`, without writing to the image."""
        length = shutil.disk_usage(self.mount_point).free - free_bytes
        command = ["fallocate", f"--length={length}", self.mount_point / "filler"]
        subprocess.run(command, check=bool(free_bytes), capture_output=True)

    def free_space(self) -> None:
        (self.mount_point / "filler").unlink()
        self.sync_files()
