"""The options by which a command reaches a learner, on this host or on another."""

import functools
import os
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from meshwell.cli.options import FILE_PATH, Command, config_option
from meshwell.client import Client
from meshwell.config import load_member_config
from meshwell.config.member import check_alliance_installed
from meshwell.config.tokens import read_token


def _get_token_variable(scope: str) -> str:
    return f"MESHWELL_{scope.upper()}_TOKEN"


def get_token(scope: str) -> str:
    token_variable = _get_token_variable(scope)
    if not (token := os.environ.get(token_variable, "").strip()):
        raise click.UsageError(f"--api-url requires the {scope} token in {token_variable}.")
    if token.startswith("file:") and not token.startswith("file:/"):
        raise click.UsageError(f"{token_variable}: expected an absolute path after 'file:'.")
    return read_token(token)


api_certificate_option = click.option(
    "--api-certificate",
    "ca_path",
    type=FILE_PATH,
    envvar="MESHWELL_API_CERTIFICATE",
    show_envvar=True,
    help="The certificate to trust at --api-url, in place of the system's authorities.",
)


def get_api_url() -> str | None:
    """Return the current command's --api-url. An explicit --config overrides its variable."""
    context = click.get_current_context()
    is_overridden = (
        context.get_parameter_source("api_url") is ParameterSource.ENVIRONMENT
        and context.get_parameter_source("config_path") is ParameterSource.COMMANDLINE
    )
    return None if is_overridden else context.params["api_url"]


def pass_client(
    default_scope: str,
    select_scope: Callable[[dict[str, object]], str | None] = lambda _: None,
    is_factory: bool = False,
) -> Callable[[Command], Command]:
    """Add --config, --api-url and --api-certificate, and pass the command a `client` instead.

    `select_scope` may choose another scope from the command's options. With `is_factory`, the
    command gets `create_client`, which reads the tokens and the certificate again at each call.
    """

    def create_client(
        scope: str, config_path: Path, api_url: str | None, ca_path: Path | None
    ) -> Client:
        if api_url is None:
            config = load_member_config(config_path)
            check_alliance_installed(config)
            return Client.from_config(config)
        tokens: dict[str, Any] = {f"{scope}_token": get_token(scope)}
        return Client(api_url, ca_path=ca_path, **tokens)

    def decorate_command(command: Command) -> Command:
        @config_option
        @click.option(
            "--api-url",
            envvar="MESHWELL_API_URL",
            show_envvar=True,
            help="A learner on another host, used in place of --config. "
            f"Set {_get_token_variable(default_scope)}.",
        )
        @api_certificate_option
        @functools.wraps(command)
        def run_command(
            config_path: Path, api_url: str | None, ca_path: Path | None, **options: object
        ) -> None:
            scope = select_scope(options) or default_scope
            factory = functools.partial(create_client, scope, config_path, get_api_url(), ca_path)
            if is_factory:
                command(create_client=factory, **options)
                return
            with factory() as client:
                command(client=client, **options)

        return run_command

    return decorate_command
