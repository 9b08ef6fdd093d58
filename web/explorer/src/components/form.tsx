import type { ComponentChildren } from 'preact';
import { useId, useState } from 'preact/hooks';

import { getErrorMessage } from '../text/sanitize.js';
import { Icon } from './icon.js';

interface FieldProps {
  /** Also the field's name in the form's values. */
  label: string;
  hint?: string;
  defaultValue?: string;
  isNumeric?: boolean;
  /** Default: a text field. */
  type?: 'password' | 'file';
}

export function Field({ label, hint, defaultValue, isNumeric = false, type }: FieldProps) {
  const id = useId();
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <input
        id={id}
        name={label}
        {...(type === undefined ? { type: 'text' } : { type })}
        defaultValue={defaultValue}
        inputMode={isNumeric ? 'numeric' : undefined}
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

export function Checkbox({ label }: { label: string }) {
  return (
    <label class="choice">
      <input type="checkbox" name={label} />
      {label}
    </label>
  );
}

/** Content that few visitors need, collapsed under `title`. */
export function Disclosure({ title, children }: { title: string; children: ComponentChildren }) {
  return (
    <details>
      <summary>{title}</summary>
      <div class="stack">{children}</div>
    </details>
  );
}

interface FormProps {
  submitLabel: string;
  isPrimary?: boolean;
  isDisabled?: boolean;
  /** The form shows the message of a rejection, and ignores submissions until this settles. */
  onSubmit: (values: FormData) => Promise<void> | void;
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

interface SelectFieldProps {
  label: string;
  /** The text of each value. */
  options: Map<string, string>;
  defaultValue: string;
  onSelect?: (value: string) => void;
}

export function SelectField({ label, options, defaultValue, onSelect }: SelectFieldProps) {
  const id = useId();
  const [selectedValue, setSelectedValue] = useState(defaultValue);
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <select
        id={id}
        name={label}
        value={selectedValue}
        onChange={({ currentTarget }) => {
          setSelectedValue(currentTarget.value);
          onSelect?.(currentTarget.value);
        }}
      >
        {[...options].map(([value, text]) => (
          <option key={value} value={value}>
            {text}
          </option>
        ))}
      </select>
    </div>
  );
}
