import type { ComponentChildren } from 'preact';
import { useId, useState } from 'preact/hooks';

import { formatNumber } from '../text/format.js';
import { parseInteger } from '../text/parse.js';
import { getErrorMessage } from '../text/sanitize.js';
import { Icon } from './icon.js';

/** Returns the trimmed text of the field with `label`. */
export function readText(values: FormData, label: string): string {
  const value = values.get(label);
  return typeof value === 'string' ? value.trim() : '';
}

/** Returns the integer in the field with `label`, or throws an error that names the field. */
export function readInteger(values: FormData, label: string, min: bigint, max: bigint): bigint {
  const value = parseInteger(readText(values, label));
  if (value === undefined) throw new Error(`${label} must be a whole number.`);
  if (value < min) throw new Error(`${label} must be at least ${formatNumber(min)}.`);
  if (value > max) throw new Error(`${label} must be at most ${formatNumber(max)}.`);
  return value;
}

interface FieldProps {
  /** Also the field's name in the form's values. */
  label: string;
  hint?: string;
  defaultValue?: string;
  isNumeric?: boolean;
}

export function Field({ label, hint, defaultValue = '', isNumeric = false }: FieldProps) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <input
        id={id}
        name={label}
        defaultValue={defaultValue}
        inputMode={isNumeric ? 'numeric' : 'text'}
        autocomplete="off"
        aria-describedby={hint === undefined ? undefined : `${id}-hint`}
      />
      {hint !== undefined && (
        <p id={`${id}-hint`} class="muted small">
          {hint}
        </p>
      )}
    </div>
  );
}

interface FormProps {
  submitLabel: string;
  isPrimary?: boolean;
  isDisabled?: boolean;
  /** The form shows the message of a rejection, and ignores submissions until this settles. */
  onSubmit: (values: FormData) => Promise<void>;
  children?: ComponentChildren;
}

export function Form({
  submitLabel,
  isPrimary = true,
  isDisabled = false,
  onSubmit,
  children,
}: FormProps) {
  const [isBusy, setIsBusy] = useState(false);
  const [errorMessage, setErrorMessage] = useState<string>();

  async function submitValues(form: HTMLFormElement) {
    setIsBusy(true);
    setErrorMessage(undefined);
    try {
      await onSubmit(new FormData(form));
    } catch (error) {
      setErrorMessage(getErrorMessage(error));
    } finally {
      setIsBusy(false);
    }
  }

  return (
    <form
      class="stack"
      onSubmit={(event) => {
        event.preventDefault();
        if (!isBusy && !isDisabled) void submitValues(event.currentTarget);
      }}
    >
      {children}
      {errorMessage !== undefined && (
        <p class="form-error" role="alert">
          {errorMessage}
        </p>
      )}
      <button class={isPrimary ? 'primary' : undefined} aria-disabled={isBusy || isDisabled}>
        {isBusy && <Icon name="spinner" />}
        {submitLabel}
      </button>
    </form>
  );
}
